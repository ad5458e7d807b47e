# A kill during a start left an intact directory that was refused

**Found by** an independent test of the disks (`check2-disks-killed-start-leaves-no-log` and `check2-disks-killed-upgrade-is-refused`).

**Symptom.** After one SIGKILL inside `pebble.Open`, every start exited with 78 and reported a missing log.

**Cause.** `Open` flushes and deletes the replayed logs before it creates the next one. The check for any log, and the check for the newest log of formats 1 and 2, took that state for a loss.

**Fix.** `isOpenInterrupted` recognizes the state by its file numbers: the manifest is newer than its unflushed log number, which is newer than the last OPTIONS file. No log is needed then.
A rotation of a full manifest gives the same order. SYNCED tells the two apart, and in formats 1 and 2 the size of the previous manifest does.
Deleting the old log later was rejected: directories that a release has already left in this state would stay refused.

**Cost.** None. In formats 1 and 2, an interrupted start after a manifest of 4 MiB or more is still refused.

**Tests.** `TestDirectoryOpensAfterAnInterruptedStart` opens the state after a kill and a power loss at each write of a start. `TestLogDeletedAfterAManifestRotationIsRefused`.
