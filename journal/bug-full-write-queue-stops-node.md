# A node exits when its write queue is full during a slow sync (open)

**Found by** a review of the [memory limit](memory-limit.md) (the rest of KB69).

**Symptom.** The node exits with code 1 if queued writes exceed a quarter of `memory_limit` while a commit takes 2 s. No acknowledged write is lost.
Only a test of the store shows it. With 128 MiB and syncs of 20 s, a real node survived all 9 runs of [a mixed load](bug-memory-budgets-exceed-limit.md).

**Cause.** `Disk.Write` can neither block nor refuse. A node declines copies and memberships from a quarter of that limit on, but not the entries of its groups.

**Options.** Neither was built. Without the exit, a hung disk could exhaust the memory. Members could drop appends while the queue is full, but every other writer would need its own bound too.

**Test.** The expected failure `TestStoreSurvivesAFullQueueDuringASlowSync`.
