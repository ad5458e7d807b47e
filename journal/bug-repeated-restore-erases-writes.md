# The repetition of a failed restore erased acknowledged writes

Fixed. Found by an independent test of the bulk tools: `bulk/failed_restore_leaves_shards_open`, also with `--power-loss`. KB66 in part.

**Symptom.** A restore failed while it opened the shards. The open ones took writes, and the advised repetition replaced them. A failure while closing did the same.

**Cause.** Shards close and open one by one, and only the command knew how far it was.

**Fix.** The catalog records the run and its phase, so one commit starts a restore and one completes it. Between them, every node that has the record refuses writes, also for a shard that is still open.
After the second, a repetition of the same backup and options only opens the remaining shards. `abort-restore` opens the shards that answer, even if one is lost.
A checkpoint could not hold this: it is optional, and the repetition may run on another machine.

**Cost.** Four commits of the system shard. During a restore, refused writes read the system shard, in batches.

**Test.** `TestRepeatedRestoreKeepsWritesAfterTheFailure`.

## Gaps in the first fix

An independent test of the restore found these.

| Gap | Fix | Test |
|---|---|---|
| A paused node missed the record, and wrote to an open shard. | The leader checks the record too. In the seconds until gossip reaches either, a write counts as one from before the restore. | `TestCoordinatorThatMissedTheRestoreSavesNoWrite` |
| A run acted on the phase that it had read before its comparison, and undid a delete. | Its claim is conditional on that run and phase. | `TestRestoreIsRefusedIfAnotherRunAdvancedDuringItsComparison` |
| A delayed request closed a shard after `abort-restore`. | The abort is a new run, and an ended run closes no shard. | `TestDelayedRequestOfAnAbortedRestoreIsRefused` |
| After a lost last commit, the next restore took itself for a repetition, and succeeded without storing. | With every shard open, the two cannot be told apart, so it refuses until `abort-restore`. | `TestRestoreNeverSucceedsWithoutOpeningOrStoringAnything` |

A command that is killed after its last commit has completed, and running it again is a new restore. No record can tell that from a success.
