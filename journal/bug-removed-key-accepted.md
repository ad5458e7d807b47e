# The key of a removed node survived an offboarding

**Found by** the independent test of the access tools (`access/removed_key_is_accepted_after_offboard`).

**Cause.** A removal releases a key that was never due for replacement.

**Fix.** A released key is refused if all keys were replaced after its release. A replacement before format version 3 left no record.

**Test.** `TestKeyOfARemovedNodeIsRefusedAfterAllKeysWereReplaced`.
