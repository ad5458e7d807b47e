# A killed restore that another command ends is forgotten

Open. It was found by an independent test of jobs: `restore_completed_without_delete_flag`.

**Symptom.** A restore of all shards is killed while it imports. The same command without `--delete-extra-keys`, the restore of another backup, or `backup abort-restore` opens the cluster. The first command then runs as a new job, overwrites and deletes the later writes, and exits with 0.

**Cause.** The catalog has only the last restore. `checkNotReplaced` [copies its job to the shards](bug-forgotten-job.md) only from `RestoreOpening` on, and an abort replaces the job by `aborted`.

**Why it is open.** In the earlier phases the shards are closed, and refuse the run that would hold the copy. A copy after the opening is lost if the second command is killed too. A fix needs the replaced jobs in the catalog, or closed shards that accept such a record, and both change the format. Neither was built.

**Test.** The expected failure `TestRepetitionOfARestoreThatAnotherCommandHasEndedKeepsLaterWrites`.
