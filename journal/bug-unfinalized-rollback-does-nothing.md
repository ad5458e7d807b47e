# Before the finalization, a repeated rollback exited with 0 after a complete import

Fixed. It was found by an independent test of the operator's commands: `unfinalized_rollback_does_nothing`.

**Symptom.** At format 7, a restore of all shards was followed by a wrong import. The same restore then printed "already complete", exited with 0, and left the wrong values.

**Cause.** Format 7 lists only open runs, and `Cluster.NewRepetitionError` took an empty list for evidence that no import had run.

**Fix.** [A success needs evidence](bug-job-without-evidence.md) in every format. Format 7 has none, so the repetition changes nothing, exits with 1, and names `--job`. That deletes the inspection of the open runs.

**Cost.** Until the finalization, the retry of a restore that has opened every shard exits with 1, and says that the job is complete.

**Test.** `TestRollbackBeforeTheFinalizationIsNoSuccessAfterACompleteImport`.
