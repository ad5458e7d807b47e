# A recent fallback of an earlier release replaced the survivors' newer state

Fixed. Found by an independent test of the recovery.

**Symptom.** With a backup of 17a5f10 as `--fallback`, a salvage listed every shard as `no_state`, and lacked all later writes.

**Cause.** Without `shard_versions`, [times are compared](bug-reset-prefers-stale-state-to-old-backup.md). They can prove only that a state is newer, and the scan took every other state as older.

**Rejected.** Keeping the state would lose the backup's writes if the survivor lags.

**Fix.** The salvage refuses a fallback whose order is unknown.

**Cost.** The operator must use an earlier fallback, or none.

**Test.** `TestSurvivorScanDiscardsNoStateForABackupWithoutVersions`.
