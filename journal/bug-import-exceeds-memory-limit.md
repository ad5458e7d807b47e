# An import of small values exceeded `memory_limit`

**Found by** a measurement of [imports](change-feed.md#imports), which did not find the cause.

**Symptom.** An import of 1,000,000 keys into three nodes with 8 shards and a limit of 128 MiB took them to 137, 132 and 133 MiB.

**Cause.** A heap profile at the peak had 47 of 84 MB in the windows of changed keys. An import fills the 65,536 entries of each shard, and they stay until its next change.
An entry of 24 bytes took 90 in a B-tree, which also stored its sequence and its hash, and whose nodes are half empty after appends.

**Fix.** The window is a slice that clones share. The same import peaked at 119, 113 and 113 MiB. Snapshots and digests are unchanged.

**Cost.** A key is hashed again when it leaves the window, and a clone copies the window at its first change. A window still takes up to 2 MB for each shard, in no budget.

**Tests.** `TestWindowOfAnImportTakesLittleMemory` and `TestWindowAndItsCloneChangeIndependently`.
