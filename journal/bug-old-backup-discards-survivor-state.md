# A reset with a recent backup of an earlier release discarded a newer state

Fixed. Found by reading the code, after the [same bug in the salvage](bug-old-fallback-discards-survivor-state.md).

**Symptom.** With a recent backup of 17a5f10, `backup restore --shard` lost later writes that a running node had.

**Cause.** Without `shard_versions`, times are compared. They can prove only that a state is newer, and the reset took every other state as older.

**Fix.** The reset refuses a backup whose order is unknown, before it discards anything.

**Cost.** The operator must use an earlier backup, or a file from `backup salvage`. Both keep the survivors' state, even if it is older than the refused backup.

**Test.** `TestResetComparesTheTimeOfABackupWithoutVersions`.
