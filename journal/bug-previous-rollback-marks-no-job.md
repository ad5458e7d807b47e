# The previous release's undo or restore of a prefix marked no job

Fixed. It was found by two independent tests of the operator's commands: `job_misses_other_commands previous-prefix` and `previous_undo_marks_no_job`.

**Symptom.** At format 8, the previous command line reverted an import by `backup undo`, or deleted its keys by `backup restore --prefix --delete-extra-keys` without overwriting any. Within 12 hours, the import's repetition by the new command line printed "already complete", stored nothing, and exited with 0.

**Cause.** Both commands send ordinary conditional writes. The new command line [announces them](bug-rollback-misses-import.md) to the jobs, and the previous one does not. A node receives the same requests from a client, after whose writes a repetition must succeed and change nothing.

**Fix.** Both commands end a run in every shard just before those writes, also an undo that imports no key. So a node takes the end of a run without a job as the announcement, unless a header says that the client makes its own.

**Wrong guess.** This rule had been rejected, in the belief that it missed the undo, and that it had to include the imports of the new Go client.

| Other option, compared by reasoning | Verdict |
|---|---|
| Every deletion with `allow_recreation` marks the jobs | Clients send it too, so it would fail their publishers' retries. It misses the values that an undo writes back. |
| The repetition compares its input with the cluster | Any client's later write would make it fail. |
| The nodes refuse the previous command line at format 8 | Programs that follow its manual would stop working. |
| A parameter instead of the header | A node of format 7 refuses an unknown one. |

**Cost.** After any run of the previous release or of another tool that shares a prefix, the repetition of a complete job exits with 1, also if that run has changed nothing. A proxy that removes the header has the same effect.

**Test.** `TestImportThatThePreviousReleaseHasRevertedIsNoRepetition` sends the requests of both commands.
