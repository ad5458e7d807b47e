# The key of a removed node survived an offboarding

**Found by** the independent test of the access tools (`access/removed_key_is_accepted_after_offboard`).

**Cause.** A removal releases a key that was never due for replacement.

**First fix.** A released key is refused if all keys were replaced after its release. A replacement before format version 3 left no record.
The first fix recorded only the key with which a node was added, so it missed every rekeyed node. An independent check of the tools found that (`check-tools-rekeyed-removed-key-is-accepted`).
A removal now records the current keys, at one more catalog record for each. [Keys between two replacements](bug-intermediate-key-accepted.md) remain unrecorded.

**Fix.** Those records are gone. Such a key may enter the roster, and [the node replaces it before it joins](first-keys.md).

**Test.** `TestRemovedNodeReturnsWithoutItsKeyFromBeforeTheOffboarding`.
