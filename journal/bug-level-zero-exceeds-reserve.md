# A small full disk had no space for the compaction that frees it

**Found by** repeating `check-space-restart-loses-deletions-of-full-cluster` after [its first fix](bug-restart-loses-deletions.md). In 3 of 14 runs, a node was still full after 30 s, and the one that was examined logged that a compaction waits for space.

**Cause.** Copies with ascending keys do not overlap, so Pebble leaves up to 500 tables in level 0: here 240 MiB of a disk of 300. Its compaction did not fit in the reserve of 30 MiB, and was aborted every 5 s.

| Option | Runs with a full node after 30 s |
|---|---|
| Also split tables of deletions above the reserve, and at a start | 6 of 16 |
| Compact level 0 at half of the reserve (chosen) | 0 of 16 |

**Cost.** More compactions on file systems under 2.5 GiB, which was not measured. Larger ones have the full reserve of 256 MiB, and are unchanged and were not tried.
A small disk that 17a5f10 has filled was expected to stay full, but that did not reproduce: deletes freed its space in 3 of 3 upgrades of real processes.
In a test of the store, the new threshold empties most of level 0 at the start.

**Tests.** `TestLevelZeroFitsInTheReserveOfASmallFileSystem` and `TestDeletesFreeASmallFileSystemWithALargeLevelZero` in `internal/server/storage`.
