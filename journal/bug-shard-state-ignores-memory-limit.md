# The state of the shards does not follow `memory_limit` (open)

**Found by** a review of the fix of the [memory budgets](bug-memory-budgets-exceed-limit.md) (the rest of KB62). No run has shown it.

**Symptom.** A node with many groups can exceed `memory_limit` if writes continue while flushes fail.

**Cause.** Each shard accepts 16 MiB of unflushed records, and keeps up to 16 MiB of changes outside segments, whatever the memory. Page tables, the entries that a leader keeps for a lagging member, and the TLS buffers of peer streams have no share of the limit either.
The cache and the listener give way to all of these, but only down to their floors.

**Option.** Not built: the leader could put a limit on unflushed records in each command, as it does for write results.

**Test.** The expected failure `TestUnflushedRecordsOfAllShardsFitInTheMemoryLimit`, which only multiplies the limits.
