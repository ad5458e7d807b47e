# A reset could lose writes that were saved during the backup

Fixed. Found by reading, in an independent test of the reset.

**Symptom.** A member that was cut off during a backup's scan would count as being as new as the backup, so `backup restore --shard` would skip the file's later writes.

**Cause.** The backup read its version counters before the scan.

**Fix.** It reads them after the scan.

**Cost.** A state from during the backup is not kept.

**Test.** `TestBackupVersionsCoverWritesDuringItsScan`.
