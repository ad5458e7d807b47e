# An older backup replaced a newer one

**Found by** a review of the bulk commands, as a lead.

**Symptom.** Of two overlapping `backup create` runs with one file, the one that finished last won. So the file could lack writes that a successful backup had saved.

**Cause.** The file was checked only before the scan.

**Fix.** All checks run again just before the rename, under a lock file. A run fails if a backup with a later start has appeared meanwhile, also with `--overwrite`.
Runs on different machines are ordered by their wall clocks. A lock on the directory would deadlock under `flock DIRECTORY shiftkv ...`.

**Cost.** The file system must support `flock`.

**Test.** `TestOlderBackupDoesNotReplaceANewerOne`.
