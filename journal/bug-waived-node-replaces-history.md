# A node that returned after `recover-without` erased the later writes

**Found by** an independent test of restores, `restore/excluded_node_replaces_recovered_history`. Node 0 of 3 missed six rotations, node 1 lost its disk, and node 2 was waived.
When node 2 returned, the others adopted its history. Reads were stale, and every write since the recovery was lost.

**Cause.** The recovered group continued in its old epoch, and the highest epoch wins.

**Fix.** A [generation switch](generation-switch.md) moves the shard past every epoch of the lost history before it takes a write. The returning node reports a divergence and keeps its log, so the operator can still copy it.

**Test.** `TestWaivedNodeCannotReplaceTheRecoveredHistory`.
