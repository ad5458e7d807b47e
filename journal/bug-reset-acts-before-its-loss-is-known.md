# A reset lost writes that still existed, and said so only afterwards

Found by an independent test of restores, with three scripts.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `reset_loses_writes_of_partitioned_majority` | The "lost" majority still acknowledged writes, and all were lost. | `node remove` probed the public URLs only for an available shard. | It probes them for every shard. |
| `reset_discards_state_behind_backup` | Survivors one write behind the backup's counter lost 21 changes. | The counter was read after the scans of all shards, and any state below it counted as older. | Each shard's counters are read around its own scan. A state between them is refused until the operator chooses. |
| `reset_loses_flushed_writes --no-survivor` | Every key got the backup's value. | The command learned its losses from the reset. | It scans the survivors first, and refuses. |

**The rule.** `restore --shard` predicts its losses with the scan of `backup salvage`, and resets only with a code that is a digest of the listed key ranges.
After the reset it compares the real losses, and keeps the shard closed while they exceed the accepted ones. So no read returns a value that is known to be possibly stale before the operator has seen its key.
Survivors now also report the records of their undecided writes (format 8), which both commands save in a file.

| Option | Verdict |
|---|---|
| A second flag without a code | A runbook would include it, and the loss would again be accepted unseen. |
| Errors for each listed key in an open shard | The other keys would return sooner. But members, relays, scans and watches would all need the rule, and exports and backups would fail until every key is decided. Not built. |
| Merge an unordered state and the backup by key | A backup has no versions of keys, so a key that differs still cannot be ordered. |
| Rebuild a lost page table from the copies on other nodes | A holder cannot tell a committed page from that of a rejected swap or a cancelled import, and a page does not name its range, so deletions and failed imports would be wrong. Not built: [this loss remains](bug-reset-loses-flushed-writes.md). |

**The same mistake elsewhere.** These were leads, and have unit tests but no script.

- A backup without end counters was ordered by its machine's clock. No time is compared now, and such a backup needs `--prefer`.
- Two concurrent backups to one file were ordered by their clocks. Their start counters order them now.
- An archived import has a version below the counter of its commit, so a state that lacked it could count as newer. The archive's cursor now raises the bound. That does not cover `--time`, or a follower that had not caught up.
- A repetition with a second file kept a state that was older than that file, or keys that only the first file had. It now refuses the first, and deletes the second.

**Cost.** The command reads the shard once more, and twice more if it lists keys, which is usual after a loss under load. A backup makes two more reads of each shard.

**Tests.** `TestResetStartsOnlyOnceItsLossesAreAccepted`, `TestResetShardStaysClosedUntilLaterLossesAreAccepted`, `TestResetRefusesAStateFromDuringTheBackup`, `TestScanBeforeAResetReturnsTheUndecidedValues`,
`TestBackupVersionsOmitWritesAfterItsScan`, `TestVersionBoundsLeaveOnlyUnorderedStatesToThePreference`, `TestBackupWithAFastClockDoesNotReplaceANewerOne` and `TestLostShardIsRestoredAlone`.
