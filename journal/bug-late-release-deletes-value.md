# A repeated PUT could delete every copy of its value

**Found by** an independent test of the core, on three real processes. No disk was lost, and no node restarted.

**Symptom.** A node that was short of space stored a small value by reference, and its client got a timeout. A flush moved the record to a page.
While the page's next flush was delayed, the client repeated the PUT elsewhere. The key then gave 503 on all nodes, and `status --check` exited with 0.

**Cause.** The repetition stored an inline record at the old version. The first node's late release, or a duplicate of its proposal, saw only that record, and deleted the object.
The delayed swap took the inline record for one that it had merged, and dropped it. The page's reference to the deleted object was current again.

**Fix.** Either half prevents the loss.

| Half | From | Cost |
|---|---|---|
| A value is garbage only if neither `recent` nor the key's page refers to it. | At once | One lookup in a page for each duplicate or release of a superseded value |
| A swap removes only the inline records that it lists. At first, the repetition [rejected the swap](bug-repeated-write-rejects-relocation.md) instead. | Format 8 | Up to 9 bytes of the swap for each such record |

Only the second half keeps the record of the repetition. Before the finalization, the key can thus return to its earlier copies, and a refill within that delay skips them.
A refill cannot restore every value behind an inline record of the same version instead: some of those are rightly deleted, so it would never end.

## Why no seed had found it

No seed wrote without an ID, and only the final read could notice a deletion. The simulator now checks after each committed entry that no page, current value or segment lists a copy that its holder has deleted.
Seeds from 5 × 10^11 add repetitions, low disks, delayed swaps and late duplicates.

| Seeds, without the fix | Failures |
|---|---|
| A first version: up to 40 keys, and a duplicate of 30% of the proposals | 0 of 99 |
| Up to 100 keys, small pages, and 6 duplicates of each write by reference | 5 of 99 |

With the fix, 199 of those pass.

**Tests.** `TestLateDuplicateKeepsAValueThatADelayedFlushRefersTo` in both formats, and `TestRepeatedWritesDeleteNoCurrentValue`.
