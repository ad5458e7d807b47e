# Log damage was undetected after a power loss, and in a directory of format 1 or 2

**Found by** a review of the [fix for damaged logs](bug-damaged-log-opens-silently.md) (KB13).

**Symptom.** The store opened without acknowledged batches. The node then had an old disk, which the protocol tolerates only within k.

**Cause.** `SYNCED` is synced up to 1 s after the log, and formats 1 and 2 lack it. Damage to batches that it does not cover looks like a torn write.

| Option | Verdict |
|---|---|
| Sync `SYNCED` after the log | Exact, but it doubles every commit, and writes on slow disks already come near their timeout. Kept for large commits. |
| Sync the next position in parallel with the log | After an ordinary power loss it can be ahead of an intact log, so every node could refuse to start. |
| Sync a copy of the batches in parallel with the log (chosen) | Replaying the copy is right whether the log is torn or damaged. |

**Fix.** Each batch also goes to `DOUBLEWRITE.0` or `DOUBLEWRITE.1`, which alternate at each sync. A start replays the last batches if the log lacks them, and exits with 78 if it lacks earlier ones.
Each sector has a checksum, so a damaged copy differs from a torn one, and damage to both the log and the copy is refused.
A file has at most 16 MiB, or 1/160 of a small file system. A commit that does not fit syncs `SYNCED` after the log.

In format 1 or 2, the first start scans the newest log. It refuses a missing log, and any invalid record that [a torn write](bug-torn-log-blocks-upgrade.md) does not explain.

**What no fix can detect.** These directories equal those of an earlier crash byte for byte, so they are [old disks](bug-old-disks-beyond-k.md): a log of format 1 or 2 that is cut or zeroed exactly after a chunk,
and a power loss after which the last batch is damaged in the log, and also zeroed or cut from its copy.

**Cost.** One more write of each batch, and a parallel fsync. `BenchmarkSyncedWrite` on ext4 on a busy virtual machine, three alternating runs:

| Writers | Before, µs a write | After |
|---|---|---|
| 1 | 437, 409, 517 | 565, 708, 779 |
| 64 | 39, 39, 39 | 38, 39, 39 |

`disks/kb53_large_write_fails_on_slow_disks` saves every write at 500 ms for each sync, as before. At 1,000 ms, one run saved 7 of 12 writes against 10 before, and five longer ones 85 of 105 against 82.
At 1,500 ms, one run saved 4 of 12 against 6. The script delays calls independently. A device that serializes flushes can take twice as long, which was not measured.

**Tests.** `power_loss_damage_test.go` and `log_scan_test.go` in `internal/server/storage`.
