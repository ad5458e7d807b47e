# No backup could be made while the second zone was down

**Found by** an independent test of backups and imports.

**Symptom.** With zones a, a and b, and b stopped, `export` succeeded. `backup create` scanned every key, and failed after `--timeout`.

**Cause.** It reads each shard's version counter with a commit, which waits for the other zone.

**Fix.** After that timeout, the backup omits `shard_versions`, and says so. Recording an unconfirmed counter was rejected: a reset would then discard the other zone's state, which may have writes that the backup lacks.

**Cost.** Such a backup takes `--timeout` longer. `restore --shard` and `salvage` refuse it where its time cannot show which state is newer, so it [replaces no earlier backup](bug-backup-replaces-usable-fallback.md).

**Test.** `TestBackupWithoutASecondZoneOmitsItsVersions`.
