# No reset is possible without the system shard, or without half of the nodes

Open, with a fix left to try. KB16 and KB55, shown by an independent test of the storage: `disks/kb14_kb16_minority_or_restart_stops_shards --lost-majority`.

**Symptom.** The only way out is a new cluster from the backup. That loses the later writes, although a running node has them.

**Cause.** A [reset](bug-reset-discards-minority-state.md) and the removals before it are commits of the system shard, and its fence needs a majority of the nodes.

**Options.** A reset in place cannot be fenced: the missing nodes may be a majority that still serves. A tool could instead write a backup from the survivors' committed states and copies, for a new cluster. It has not been built.

**Test.** The expected failure `TestDataIsReadableAfterTheSystemShardAndHalfOfTheNodesAreLost`.
