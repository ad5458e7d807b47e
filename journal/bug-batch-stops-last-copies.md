# A batch can stop the last reachable holders while nodes are absent

**Found by** reading. From 50 nodes on, `ok-to-stop --batch` and `upgrade finalize` [skipped the copy counts](rolling-restart.md#a-long-attack-prevented-every-restart) while any node was absent.

**Symptom.** In the simulator, 3 nodes grew to 100, and one holder of a value became absent before the repair. The next batch had the other two, and the read timed out. No disk is lost, so the value returns with them.

**Cause.** The limit of 12% protects only objects that have about 16 copies, those on absent nodes included. A page's row has one count, which leaves those nodes out.

## Partial fix

An absence removes at most one copy from a count. If the least count plus the absent nodes is below 9, an object lacks half of its copies for another reason, and both commands use the counts again.
An attack cannot cause that for an object with 9 or more copies, so it still delays no restart.

## What that left open

| Case | Why |
|---|---|
| The absent nodes could explain the count: 7 or more for an object that has 2 copies left. | An object of 16 copies has the same count if an insider has blocked 14 of its holders. |
| The object's page has not been counted since the last absence. | The summary of a shard leaves out outdated counts. On [52 real nodes](independent-check-12.md) with one absent, a batch was approved in the first seconds after the absence, and 5 of 5 such values were then unreadable. |

| Option | Verdict |
|---|---|
| Wait for every object that is counted below half | Rejected: an insider who blocks one value's holders would prevent every restart, as would chance among millions of values. |
| Use the holders of the page, which the leader knows without a count | Rejected: a flush gives a page 16 copies while its values keep 3. |
| A flag in each row for an object with under 9 holders, absent ones included (chosen) | It is exact, and no absence outdates it. It needs format 8. |

Both commands use the counts while any shard reports the flag. It takes one bit of a row. A row gets it at its next count, which follows each join, so only the rule above covers a growth from before the finalization.

**Tests.** `TestBatchKeepsTheLastCopiesWhileOneNodeIsAbsent` in `internal/sim`, and `TestBatchAndFinalizationWaitForAShortfallThatAbsencesCannotExplain` in `internal/server/safety`.
`TestBatchKeepsTheLastCopiesWhileManyNodesAreAbsent` and `TestBatchKeepsTheLastCopiesBeforeAnAbsenceIsCounted` cover the flag.
