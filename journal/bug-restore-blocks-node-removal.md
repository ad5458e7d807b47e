# `node remove` waited without end for shards that a restore had closed

**Found by** the independent test of bulk operations: `bulk/lost_shard_blocks_failed_restore`.

**Symptom.** A shard lost its majority during a restore. Its own restore needed the removal of the lost nodes, which waited for the other, closed shards.

**Cause.** The status of a closed shard had neither its group nor its copies, although it rotates and repairs like any other.

**Fix.** The status has both, and rotations and removals accept it. It has no cost.

**Test.** `TestNodeIsRemovedWhileShardsAreRestoring` in `cmd/shiftkv`.
