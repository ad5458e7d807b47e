# A repetition trusted a missing or partial record

An independent test of repeated commands showed eleven bugs in [the jobs](jobs.md), six of them new. Each exited with 0 without its result, or erased writes, except one refused checkpoint.

## Cause

The repetition read the absence of a record as "nothing happened", and one shard's record as that of all.

## Fix

A job is complete only if every shard remembers it, and nothing that the cluster knows may have changed its result. What ends a job leaves a record. A doubt is a refusal that names `--job`.

| How it showed | Fix | Test |
|---|---|---|
| "Already complete" after a shard's reset | Every shard must have the finished run. For a restore of all shards, none may have a later generation. | `TestJobIsCompleteOnlyIfEveryShardRemembersIt`, `TestRestoreIsNotCompleteAfterAShardHasStartedAnotherGeneration` |
| A repetition after `node recover-without` erased writes, and a rollback ignored an aborted import | An abort keeps the job among the finished runs, with `wire.AbortedJobSuffix`. Only a command that passes the job discards it. | `TestAbortedJobIsNeitherRepeatedNorIgnored` |
| A prefix returned to T1 after T2 stayed at T2 | A later restore of a prefix counts, and against a restore so do created keys. | `TestReturnToAnEarlierStateOfAPrefixIsNoRepetition` |
| `import finish` completed a partial job | It needs `Job.IsProcessed`. The deletions now precede the check that advises it. | `TestFinishRefusesAJobWithKeysLeft`, `TestFinishAcceptsAnOverlappedRestoreOnlyAfterItsDeletions` |
| An offboarding missed a token that was created and revoked | The commit that adds such a token or a node clears the relayout's job. | `TestOffboardingStartsAgainAfterATemporaryAdminToken` |
| A kill left a checkpoint of an aborted run | The checkpoint is removed first. | `TestKilledRepetitionLeavesNoRefusedCheckpoint` |
| A lagging follower moved an age | No failure to read an archive discards a job. | `TestPrefixRestoreKeepsItsStartIfTheArchiveLags` |
| A copied file was a new job | The source is the size and both ends, without name or time. | `TestCopyOfAFileContinuesAJobWithoutADigest` |
| `--overwrite` completed a restore, and its repetition was a new one | The last commit added the flag to the run's ID. That step [is now refused](bug-added-overwrite-restores-nothing.md). | `TestAddedOverwriteIsRefusedUntilTheRestoreHasEnded` |
| An age was not recorded in a closed cluster | It is refused, and the message has the absolute time. | `TestAgeIsRefusedWhileAnotherRestoreKeepsTheClusterClosed` |
| A second undo recreated the first thief's value | A target that a revoked token wrote after `--since` is a `later_write`. | `TestUndoIsIncompleteIfItRecreatesTheValueOfARevokedToken` |
| A live import replaced the mark of a killed one on a later job | A second unfinished run marks it as "several", and then every earlier one counts. | `TestLiveImportDoesNotHideAKilledOne` |
| Only shard 1 had the start of an age, so its reset would lose that | Every shard has it. | `TestEveryShardRecordsTheStartOfAnAge` |
| `--prefix` twice, or with `*`, selected too little. `--job ""` named no job. | They are refused, with the check of `token create`. | `TestSelectionThatWouldSkipKeysIsRefused` |

A continued restore with an age now has the limit of 12 hours on every path. That was only read, and has no test.

## What failed

The added `--overwrite` first started a new run in the phase "opening". That run's generation is not the imported one, which a successor requires, so it was dropped after reading.

## Cost

No field was added to a format, and only a command with an age commits more: twice in every shard instead of one. More repetitions exit with 1 and need `--job`: after `import abort`, and after a later restore of any prefix. Aborted jobs share the 128 records.
An undo also exits with 2 if an honest token that has since been revoked or replaced wrote the restored state after `--since`. It still stores that state.
A node of format 7 cannot record the added `--overwrite`.
