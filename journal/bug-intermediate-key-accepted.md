# A key from between two replacements was accepted again

**Found by** a review of the [fix for removed keys](bug-removed-key-accepted.md). `node add` accepted a key that one `node rekey` created and another replaced, if an operator wrote it into a roster entry.

**Cause.** The catalog recorded the keys of a node only at its addition and its removal. `node replace` at the same address forgot the old node's key too.

**First fix.** Each update that takes a key out of a roster entry records its first 8 bytes, and `node add` refuses those. Earlier releases left no record of the keys that they replaced.

**Cost.** 32 KiB of the catalog for each replacement of 4,096 keys.

**Fix.** Those records are gone. Such a key may enter the roster, and [the node replaces it before it joins](first-keys.md).

**Test.** `TestRemovedNodeReturnsWithoutItsKeyFromBeforeTheOffboarding`.
