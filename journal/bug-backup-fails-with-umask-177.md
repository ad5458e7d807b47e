# A backup failed with umask 177

**Found by** an independent test of recent fixes: `check3-leads-backup-fails-with-umask-177`. No release had the bug.

**Symptom.** For an unprivileged user with umask 177, `backup create` exited with "permission denied".

**Cause.** The [temporary directory](bug-killed-backup-leaves-file.md) got mode 600, so its owner could create no file in it. `backup salvage` shares that code.

**Fix.** The command sets the directory's mode to 700.

**Test.** `TestPendingDirectoryIsSearchableWithUmask177` in `internal/cli/backup`.
