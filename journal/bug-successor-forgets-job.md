# After a planned move, the repetition of an import erased writes

Fixed for a planned move. It was found by an independent test of the operator's commands: `successor_forgets_job`.

**Symptom.** `cluster freeze` failed a running import, whose message advised a repetition. After the move, that repetition was a new job, undid a correction and a deletion, and exited with 0.

**Cause.** Jobs are in the shards' import tables, which no backup has.

**Fix.** The token snapshot of a retired cluster has its jobs, and `token import` stores each as an aborted run with its prefixes, before any token works. The repetition is refused. It cannot continue, because the restore has given every key a new version.

| Carrier | Verdict |
|---|---|
| The backup's summary | An archive's base is up to a day old, and a job can start after the backup. |
| The token file | Chosen. It follows the retirement, and opens the successor. |

The snapshot reads three shards, so that a token cannot inflate it with distinct jobs in each.

The first fix missed the restores of all shards, whose jobs are in the catalog, as the independent test `successor_forgets_restore` showed. The snapshot now has them too, and the commit that stores the tokens adds them to the successor's [replaced restores](bug-replaced-restore-is-forgotten.md), where they do not expire.

**Cost.** `token import` commits two commands for each job. For 72 hours, an input that the predecessor has seen needs a new `--job`. The export is not final while one of the first three shards is unavailable.
Both commands must be of this release: the previous one exports no jobs, and takes a file with them for damaged.

**After a disaster,** the token file of the running cluster carries them: see [forgotten jobs](bug-forgotten-job.md).

**Tests.** `TestSuccessorRefusesTheJobsOfItsPredecessor` and `TestSuccessorRefusesTheRestoresOfItsPredecessor`.
