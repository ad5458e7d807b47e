# The previous release's undo or restore of a prefix marks no job

Open. It was found by two independent tests of the operator's commands: `job_misses_other_commands previous-prefix` and `previous_undo_marks_no_job`.

**Symptom.** At format 8, the previous command line reverts an import by `backup undo`, or deletes its keys by `backup restore --prefix --delete-extra-keys` without overwriting any. Within 12 hours, the import's repetition by the new command line prints "already complete", stores nothing, and exits with 0.

**Cause.** Both commands send ordinary conditional writes. The new command line [announces them](bug-rollback-misses-import.md) to the jobs, and the previous one does not. A node receives the same requests from a client, after whose writes a repetition must succeed and change nothing.

| Option, compared by reasoning | Verdict |
|---|---|
| Every deletion with `allow_recreation` marks the jobs | Clients send it too, so it would fail their publishers' retries. It misses the values that an undo writes back. |
| Every run without a job marks the jobs | It covers the restore and not the undo. Each import by the API that changes nothing would fail the retries of other jobs. |
| The repetition compares its input with the cluster | Any client's later write would make it fail. |
| The nodes refuse the previous command line at format 8 | Programs that follow its manual would stop working. |

**Workaround.** Use the new command line for both commands, or repeat the import with a new `--job NAME`, which its output advises.

**Test.** `TestImportThatThePreviousReleaseHasRevertedIsNoRepetition`, an expected failure, sends the deletion that both commands send.
