# A repeated rollback exited with 0 after another import had changed its keys

Fixed. It was found by an independent test of the operator's commands: `rollback_misses_import` and `job_misses_other_commands`.

**Symptom.** The second `backup restore --prefix`, or a second import of one file, printed "already complete", and the wrong values stayed.

| Trigger | Cause |
|---|---|
| A killed import is continued after the rollback. | The command ignored every run that had started before its job. |
| The import runs on a machine whose clock is behind. | It compared the clocks of two clients. |
| 128 other publishers import. | The import's record was displaced, and the older job stayed. |
| A part without a `job`, such as the previous release's, uses a run of a token with other prefixes. | The run lacked that part's prefixes. A swap of another token than the run's now marks every job. |
| An undo reverts the import. | Its conditional writes belonged to no run. |

**Fix.** A job's own record says what has happened since: each swap sets `LaterChanges` in the jobs that share its prefixes, and an undo or the restore of a prefix announces its ordinary writes in the same way.
That deletes the records of runs without a job, and the comparison of times. A restore of all shards leaves a run in each shard, and its repetition fails if one lacks it.

**Wrong guess.** The first version also marked an open job for an earlier run. `import finish` exists to accept exactly that overlap, so the repetition after it failed.

**Cost.** A swap that changes keys visits the shard's up to 768 runs. An undo or the restore of a prefix commits one more command in each shard. After an undo, the repetition of every earlier complete job exits with 1.

The previous release's undo and restore of a prefix needed [another fix](bug-previous-rollback-marks-no-job.md).

**Tests.** `TestJobKeepsTheChangesOfRunsThatHaveLeftNoRecord`, `TestRestoreRunCollectsTheChangesSinceTheLastRestore`, `TestRollbackSeesTheChangesOfAnImportThatStartedBeforeIt` and `TestImportThatAnUndoHasRevertedIsNoRepetition`.
