# An added node's old key was accepted until it ran

**Found by** the design of [first keys](first-keys.md#what-remains).

**Symptom.** A machine got its key before an offboarding, and `node add` or `node replace` named it afterwards. Until that node had run for a few seconds, whoever had a copy of the key and received at its address could join in its stead.

**Cause.** That key is the node's only proof of identity, and nothing recorded its age.

**Fix.** `node init` writes the time into the roster entry, and `offboard` records its own in the settings, from format 8 on. The commands refuse a key that is older, undated or from the future, unless the roster already has it.

| Option | Verdict |
|---|---|
| A join secret in the file of `node add` | It needs no clock. But the cluster file would become a secret, and neither `cluster export` nor a repetition with another output could start the node. |
| Compare with the last relayout | It needs no new field. But a growth also starts one, which would refuse the rest of the prepared machines. |
| **Compare with the last offboarding** | Chosen, and the only one built. It had been rejected because the cluster cannot verify the age, but the insider only copies: one who can edit a machine's entry can take its next key too. |

**Cost.** A spare needs a new `node init` after each offboarding. A key passes wrongly if its machine's clock was ahead by more than the time from `node init` to the offboarding.
The check is the command's, so a direct request to the administration API lacks it. The node still replaces its key before it joins.

**Test.** `TestOldKeyOfAnAddedNodeIsRefused`.
It fails when the check of the age is disabled.
