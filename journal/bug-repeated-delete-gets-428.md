# A repeated delete of an unchanged key got 428

Fixed. Found by an independent test of the core: `repeated-delete-gets-428`. [An earlier fix](bug-repeated-delete-returns-old-version.md) caused it.

**Symptom and cause.** After a flush, a delete without an ID has results with two versions. The next repetition could find the older one, and took the newer tombstone as a change of the key.

**Fix.** Over a tombstone with another version, such a delete gets a new version too. The key is absent either way.

**Cost.** None.

**Test.** `TestIdenticalDeleteSucceedsAfterItsTombstoneWasRenewed`.
