# A node exited when its write queue was full during a slow sync

**Found by** a review of the [memory limit](memory-limit.md) (the rest of KB69).

**Symptom.** The node exited with code 1 if queued writes exceeded their limit while a commit took 2 s. No acknowledged write was lost.
`disks_full_write_queue` shows it at 744e0c8, on 8 nodes with 128 MiB and 128 shards, one of whose disks hangs under writes of 4 KB.
With the fix, that node answered 503, stayed under 110 MiB, and served the newest values within 5 s after its disk continued.

**Cause.** `Disk.Write` can neither block nor refuse. A node declines copies and memberships while its queue is long, but not log entries, deletions, descriptors or catalog changes.
So only the exit kept a hung disk from exhausting the memory.

**Fix.** Under the same condition, the node now drops every message, its own too, and fails `/readyz`. Its peers treat it as cut off, and its clients get errors.
A bound for each of the writers was rejected: each would need its own refusal, while every sender already tolerates a lost message.

**Cost.** Such a node serves no reads either. It continues when the sync returns, but systemd no longer restarts it.

**Tests.** `TestStoreSurvivesAFullQueueDuringASlowSync` and `TestFullWriteQueueStopsGrowingUntilTheSyncReturns`.
`TestHungDiskOverloadsAndThenFillsTheQueueWithoutBlockingWrite` required the exit, and now requires `IsQueueFull` at the same point, and the recovery.
