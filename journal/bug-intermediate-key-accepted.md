# A key from between two replacements is accepted again (open)

**Found by** a review of the [fix for removed keys](bug-removed-key-accepted.md). `node add` accepts a key that one `node rekey` created and another replaced, if an operator writes it into a roster entry.

**Cause.** The catalog records the keys of a node only at its addition and its removal.

**Fix.** None was attempted. It needs a permanent catalog record for each node and replacement.

**Test.** Expected failure: `TestKeyBetweenTwoReplacementsIsRefused`.
