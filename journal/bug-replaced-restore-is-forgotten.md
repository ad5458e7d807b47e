# A killed restore that another command ended was forgotten

Fixed from format 8 on. It was found by an independent test of jobs: `restore_completed_without_delete_flag`.

**Symptom.** A restore of all shards was killed while it imported. The same command without `--delete-extra-keys`, the restore of another backup, or `backup abort-restore` opened the cluster. The first command then ran as a new job, overwrote and deleted the later writes, and exited with 0. A second test showed the same for a complete restore, after an `abort-restore` that opened no shard, or a restore by the previous command line.

**Cause.** The catalog had only the last restore. The next restore's command copied that job to the shards, but only from `RestoreOpening` on, because closed shards refuse the copy. An abort copied nothing, not even a complete restore.

**Fix.** The invariant is that the commit which replaces a job also records it. The node does that in `UpdateRestoreRecord`, for every phase and every client, and a command whose job is in `Restore.ReplacedRuns` is refused.
The start of a run is conditional on the record that the command has checked. The copy to the shards is deleted, with its expiry after 72 hours and its loss in a full shard.

**Cost.** The catalog's record grows by about 100 bytes for each of the last 128 restores. To repeat a restore with `--overwrite` after `abort-restore` or another restore, the operator needs `--job NAME`.

**Limit.** Format 7 has no field for the list, so until the finalization the cluster knows only its last restore, as the previous release did.

**Tests.** `TestRepetitionOfARestoreThatAnotherCommandHasEndedKeepsLaterWrites` kills the restore after each of its requests, for each of the three commands. `TestCatalogKeepsTheNewestReplacedRestores` checks the bound.
