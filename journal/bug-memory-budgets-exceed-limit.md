# The memory budgets added up to more than `memory_limit`

**Found by** a review of the [memory limit](memory-limit.md) (the rest of KB62).

**Symptom.** 8 nodes with a limit of 128 MiB got 48 concurrent writes of 1 MB, 48 of 4 KB and 48 reads of 1 MB, through two nodes. The syncs of one other node took 20 s.
The highest resident MiB of a node, in one run each:

| Build | Default `cache_size` | 64 MiB |
|---|---|---|
| f5f1d7e with cgo | 176 | 288 |
| f5f1d7e with `CGO_ENABLED=0` | 146 | 255 |
| 744e0c8 with `CGO_ENABLED=0` | 132 | 193 |

With cgo, two runs with AES-SIV and the default cache reached 172 and 198.

**Causes and fixes.** Heap profiles at the peak gave these:

| Cause | Fix |
|---|---|
| Each group kept up to 8 MiB of log entries and 6 MiB of history, in no budget: 31 to 41 MB in all. | A node's groups share 1/32 and 1/16 of the limit. Above that, those over an equal share compact and trim. |
| The cache kept its size, whatever else needed memory. | After each garbage collection, it takes only what leaves the live heap at 60% of Go's limit, and at least 1/32 of `memory_limit`. |
| The listener admitted large requests at any heap size. | From 70%, it admits a quarter of their bytes. |
| Write results took 3/8 even of a limit that the fixed costs nearly fill. | They get at most 3/4 of the part above 112 MiB. That changes nothing from 224 MiB on. |
| The write queue took up to a quarter, and Pebble an eighth. | An eighth and a sixteenth. Copies are declined at the same queue length as before. |
| With cgo, Pebble allocates outside Go's limit, and glibc keeps freed blocks. | Go's limit leaves room for Pebble. glibc gets one arena, and unmaps blocks from 128 KiB on. |

`disks_memory_limit` runs that load with 3 or 8 nodes, either cache, and no, one or only slow disks. The highest peak of 7 runs was then 124 MiB, and 120 with cgo.
The machine was overloaded, so they completed fewer requests than the runs above.

Those runs lacked the third and fourth fix. A patched build then allocated the whole share of the write results, and reached 178 of 128 MiB, and 272 of 256. With both fixes it reached 125 and 241.

**Cost.** At 128 MiB, write results get 12 MiB instead of 48, so shards sustain a quarter of the write rate. A busy node caches less, and refuses more large requests as `overloaded`.
A lagging member of a node with many busy groups needs a snapshot sooner.

**Tests.** `TestNodeWithTheLargestCacheStaysWithinItsMemoryLimit` measures a real process. Also `TestMemoryBudgetsFitInTheMemoryLimit`, `TestGroupsShareTheMemoryOfTheirEntries`
and `TestMemoryShortageLowersTheCapacityUntilItEnds`.

[The state of the shards](bug-shard-state-ignores-memory-limit.md) is still in no budget.
