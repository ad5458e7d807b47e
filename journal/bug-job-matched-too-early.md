# A command trusted a partial match of its job

An independent test of [the jobs](jobs.md) showed three bugs with exit code 0. The first two were not in any release.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A corrected file with the size and both ends of a killed import's file overwrote a write from during its reading. After `import abort`, it was refused as the aborted job. | `openJob` resumed the other file's run, and the real one started only after the reading. | A run with a digest is selected only by that digest. Until then the command has a run of its own. | `TestFileWithTheSampleOfAnotherJobStartsBeforeItIsRead`, `TestFileWithTheSampleOfAnAbortedJobIsImported` |
| A restore's last request was lost. Repeated as the rollback of a later import, it kept the wrong values. | The checks of a complete job ran only in the phase "ended". | They run whenever every shard is open. The command still records the end. | `TestRollbackIsNoRepetitionOfARestoreWithoutARecordedEnd` |
| After a checkpoint was refused, a repetition without that file overwrote a later write. | The refusal discarded the job's record. | It leaves the record as aborted. | `TestRefusedCheckpointKeepsTheRecordOfItsJob` |

## Cost

The repetition of a failed import starts and aborts one more run, and stops the earlier process only after it has read its file. After a refused checkpoint, the same input needs `--job`.
A job that ended before it recorded its digest is still identified by the sample alone.
