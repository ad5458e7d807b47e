# A restart after a refill forgot the ranges to repeat

Fixed. **Found by** an independent review of the refill, and reproduced in the simulator, also with c3d337a.

**Symptom.** A write stores a copy on a node, whose disk is then rolled back. Its reference commits after the refill has passed its key. If the node restarts within the next 30 s,
it lacks that copy 12 minutes later, although the reference lists it and no report shows a refill.

**Cause.** No copy sequence reveals such a reference, so the node repeats the early ranges after its second comparison. Those ranges were only in memory, and the disk's flag was already cleared.

**Fix.** The disk keeps its flag until the repeat has ended. A restart before that scans the shard again, but fetches only what is missing. Storing the ranges would save little, as they are nearly always all keys.

**Test.** `TestRefillBeforeTheSecondComparisonIsRepeated` fails without the fix, and also requires that a later restart requests no inventory.
