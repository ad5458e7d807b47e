# A node that is down keeps its old key (open)

**Found by** a review of offboarding (KB43).

**Cause.** Only the node can generate its key, and it has no secret that the insider lacks.

**Why no rule is safe.** The insider has the node's whole state, so they can compute every answer that it can. Only its address distinguishes it, and the handshake already requires that.
A rule therefore either readmits both, or refuses both until an operator acts on that machine. The cluster also cannot tell a stopped node from a blocked one, so a quarantine would cover both:

| Rule | What the insider gains |
|---|---|
| Accept the key until the node replaces it | Nothing within the threat model, in which they receive nothing at a node's address. |
| Refuse it after a timeout, until an operator readmits the node | They block 10% of the nodes until the timeout, and then another 10% of their choice. So 20% are down, and the groups are sized for 12%. Each repetition of the command adds 10%. |
| The same, and remove those nodes | They know the old layout, so they block all holders of the most-read values. Those values then stay unreadable without any further flood, and the removal waits for them forever. |
| Let the node in, but keep it out of groups | Every peer learns the groups, and must, to serve a read. |

This is an argument: no quarantine was built. The first rule stays, and it certifies nothing: `offboard` names the node and exits with 2 until it has a new key or is removed.
An operator who has lost the address, as with a released cloud IP, uses `node remove`, which is the third rule with its safety checks.

**Test.** Expected failure: `TestKeyOfAStoppedNodeIsReplaced`.
