# `node remove --lost-shard` removed running nodes without their data

Fixed. Found by a review of [the waiver of copies](bug-dead-holders-block-restore.md).

**Symptom.** The command removed a running survivor of a lost shard, so the reset ignored its state and copies. For an available shard, it skipped the check of copies while the nodes were only partitioned.

**Cause.** The flag skipped the shard whichever nodes were named, and only peers judged whether a node was down.

**Fix.** While the shard is unavailable, the command and the server refuse a reachable node, unless it is refilling an empty disk. While it is available, the command refuses a node that answers at its public URL but not to its peers.
A partitioned majority can still be removed, because the fence exists for that case.

**Cost.** Such a node must be stopped, or removed after the restore.

**Tests.** `TestRunningSurvivorOfALostShardIsNotRemoved`, and `TestRemovalRefusesAPartitionedNodeAndCanBeRepeated` in `cmd/shiftkv`.
