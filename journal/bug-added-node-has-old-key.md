# An added node's old key is accepted until it runs (open)

**Found by** the design of [first keys](first-keys.md#what-remains).

**Symptom.** A machine gets its key before an offboarding, and `node add` or `node replace` names it afterwards. Until that node has run for a few seconds, whoever has a copy of the key and receives at its address can join in its stead.
The threat model excludes an attacker who receives at a node's address.

**Cause.** That key is the node's only proof of identity, so the cluster must accept it once, to let the node publish a new one.

**Options.** Neither was built. A secret from `node add` would have to reach the machine by a further step of every deployment. Refusing keys from before the offboarding needs their age, which the cluster cannot verify.
Running `node init` in a new directory just before `node add` avoids the problem.

**Test.** The expected failure `TestOldKeyOfAnAddedNodeIsRefused`.
