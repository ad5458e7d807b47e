# A backup without `shard_versions` replaced the only usable fallback

**Found by** an independent check of the fixes to backups and restores.

**Symptom.** A periodic `backup create FILE` ran while the second zone was down, and exited with 0. `salvage --fallback` and `restore --shard` refused the file, and advised the earlier backup that it had replaced.

**Cause.** A regression of [the fix that omits the versions](bug-backup-fails-without-second-zone.md): the checks before the rename ignored them.

**Fix.** Such a backup replaces no backup of the same cluster, even with `--overwrite`. That includes one without versions, whose earlier time can still order it. The new backup is saved as `FILE.unversioned`, after the usual checks of that path.

**Cost.** Exit code 1, and space for a second backup until the operator deletes it.

**Test.** `TestBackupWithoutVersionsKeepsTheEarlierBackup`.
