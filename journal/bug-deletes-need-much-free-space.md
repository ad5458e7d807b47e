# Deletes freed nothing below 64 MiB

**Found by** an independent test of storage, `disks/deletes_free_nothing_below_64_mib`: with 55 MiB free, deleting 270 MiB freed nothing.
An independent test of the tools found that `backup restore --delete-extra-keys` could not delete on full disks.

**Cause.** Under a quarter of the reserve, holders refused every page, and every compaction aborted. Also:

- The pages of a restore's deletions could not use the reserve, nor could those of many tombstones beside one small write.
- Only a leader whose own disk was full flushed single tombstones.

**Fix.** Those pages and compactions may use all but 8 MiB. A compaction measures free space for every 512 KiB that it writes, because one table
can have more than that margin. A log on a full disk preallocates nothing. That still left nodes full on 300 MiB with 14 MiB free (KB50), so a store whose reserve is exhausted also deletes the logs that Pebble keeps for reuse.
A leader with unflushed tombstones asks 8 nodes every 5 s whether they are full.

**Cost.** Those probes, and a smaller margin for Raft logs during such a compaction.

**Tests.** `TestStoreFreesSpaceWithATenthOfItsReserve` and the three after it in `internal/server/storage`, and
`TestTombstoneIsFlushedForAFullFollower` and `TestRestoreDeletesKeysOnFullDisks` in `internal/sim`.
