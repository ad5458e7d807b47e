# A damaged, truncated or deleted log opened as intact

**Found by** the independent test of storage: `disks/flipped_bit_discards_rest_of_log` and `disks/kb13_damaged_log_opens_silently` (KB13).

**Symptom.** After one flipped bit in the newest log of each of three nodes, 32 acknowledged keys gave 404, and `status --check` exited with 0.

**Cause.** Pebble tells damage from a torn write by the sync offsets in later records. They lag in proportion to the value size, and the last records, a truncated log and a deleted one have none.

**Fix.** The file `SYNCED` has the number of the last synced batch. The writer overwrites it after each sync of the log and before any acknowledgement, and a start
exits with 78 if the database has fewer batches. A directory of format 1 or 2 gains the file at its first start.

| Option | Result |
|---|---|
| Correct Pebble's offsets | Not built: it needs a fork, and misses truncation and deletion. |
| Store the number at `Close` and periodically | Not built: it misses the last writes before a kill. |
| Sync the file before each acknowledgement | Not built: it doubles the time of every commit. |
| Write it before each acknowledgement, and sync it within 1 s (chosen) | Exact after a stop or a kill. |

After a power loss, the file can lack the last second. [A later fix](bug-log-damage-after-power-loss.md) covers those batches.

**Cost.** One write of 30 bytes for each sync, and one more fsync a second during writes. A file-by-file copy of a running node's directory can now be refused.

**Test.** `TestLossOfTheLastSyncedBatchIsDamage` in `internal/server/storage`.
