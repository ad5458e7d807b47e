# The memory budgets add up to more than `memory_limit` (open)

**Found by** a review of the [memory limit](memory-limit.md) (the rest of KB62).

**Symptom.** 8 nodes with a limit of 128 MiB got 48 concurrent writes of 1 MB, 48 of 4 KB and 48 reads of 1 MB, through two nodes. The syncs of one other node took 20 s.
The highest resident MiB of a node, in one run each:

| Build | Default `cache_size` | 64 MiB |
|---|---|---|
| f5f1d7e with cgo | 176 | 288 |
| f5f1d7e with `CGO_ENABLED=0` | 146 | 255 |
| This version, with `CGO_ENABLED=0` | 132 | 193 |

With cgo, two runs with AES-SIV and the default cache reached 172 and 198.

**Cause.** The cache, Pebble, the write results, the write queue, the transport and the listener have separate budgets. With cgo, Pebble also allocates outside the garbage collector's limit.

**Partial fix.** A configured `cache_size` also gave Pebble about as much memory again. That now stops at an eighth of `memory_limit`.

**Options.** Neither was built. Smaller fixed shares would refuse loads that fit today. One shared budget needs a way to take memory back from each user, and write results cannot be dropped.

**Tests.** `TestLargestCacheLeavesMemoryForTheWriteQueue`, and the expected failure `TestMemoryBudgetsFitInTheMemoryLimit`, which adds the budgets up.
