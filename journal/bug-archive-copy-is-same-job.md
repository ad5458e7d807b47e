# The restore of a current archive was taken for that of its outdated copy

Fixed. It was found by an independent test of the operator's commands: `archive_copy_is_same_job`.

**Symptom.** After the restore of last night's copy of an archive, the restore of the current directory printed "already complete", restored nothing, and exited with 0.

**Cause.** A job identified an archive only by the ID that its copies share. That keeps the retry of a running archive from being a new job, but cannot tell growth from another copy.

**Fix.** The job also has the identity of the directory, which is its resolved path, device and inode, and the inode and ctime of `follower.lock`. In another directory the command reads the newest state, and continues the job only if the digest is equal. Otherwise it exits with 1, and names `--same-input` and `--job`.
Comparing the archive's end with the job's start was rejected: it relies on two clocks, and fails the retry of every archive with a lag.

**Failed attempt.** The first fix used only `follower.lock`. The copies of `rsync --link-dest` share that inode, which the independent test `linked_archive_is_same_job` showed. By reasoning, so do the snapshots of a file system.

**Cost.** The repetition of a complete restore reads the archive if it runs on a copy, or after the directory was moved or mounted as another device. If the archive has grown, it then needs `--same-input`. A directory that is refreshed in place still counts as one archive that has grown, and needs `--job`, as the manual says.

**Test.** `TestRestoreOfAnotherCopyOfAnArchiveIsNoRepetition`.
