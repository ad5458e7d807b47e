# A reset preferred a stale state to a backup without version counters

Fixed. Found by two independent tests of the reset: `check-salvage-stale-survivor-overrides-backup` and `check-history-reset-ignores-old-backup`.

**Symptom.** With a backup of an earlier release, `backup restore --shard` exited with 0, but writes that the backup had were absent.

**Cause.** Without `shard_versions`, any surviving state counted as newer than the backup.

**Fix.** A state has every commit from before its group was drawn. With such a backup, it is kept only if that was at least 5 minutes after the backup's end. The margin covers the clock of the backup's machine.

**Cost.** If the shard is lost within 5 minutes and one epoch of such a backup, the reset [refuses that backup](bug-old-backup-discards-survivor-state.md).
A backup whose clock was further behind can still be taken as older than a stale state: the file has no other evidence of its age.

**Test.** It went with the comparison of times, which [a later fix](bug-reset-acts-before-its-loss-is-known.md) removed.
