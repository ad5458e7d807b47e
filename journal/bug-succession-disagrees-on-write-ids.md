# Two clusters of a succession disagreed on a write ID

Fixed from format 8 on, with no change of the format. Found by an independent test of successors.

**Rule.** No cluster fails an ID that another has saved or can still save, and none saves an ID that another has failed.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `failed_write_is_saved_in_successor` | The frozen cluster resolved an ID as `failed`, and the successor saved it. | The successor expired IDs only up to its restore. | Before it opens, it raises every shard's write ID floor to the present. A frozen cluster fails no ID that is ahead of its time. |
| `repeated_write_fails_in_successor` | A later process repeated a saved conditional write, and got `failed`. | Only a client that had moved itself confirmed a conflict. | The 412 has `may_predecessor_save`. A client reports it as `unknown` for a caller's ID, or one from before its move. That replaces the confirming request. |
| `second_successor_fails_saved_write` | A planned move forgot an earlier cluster that was never retired. | One retirement counted for all predecessors. | A request must cover every predecessor. The token file lists those that its cluster knows to be retired. |
| `upgraded_successor_fails_saved_write` | A successor from format 7 kept failing such writes. | Its zero `PredecessorWriteTime` meant that nothing could be saved. | Zero means that a predecessor may run. |
| None: a lead from reading | A token file opened the successor while a shard of the old cluster could still answer reads. | The export checked only the catalog. | The node completes the retirement first, or marks the file, whose import then opens nothing. |

| Option that was rejected, without a measurement | Reason |
|---|---|
| A frozen cluster answers `resolve` only from recorded results | Every write during a freeze would be `unknown`, and a predecessor of an earlier release would still fail IDs. |
| The coordinator refuses IDs up to `PredecessorWriteTime` | That time is unbounded after a disaster, so it would need a second field in the catalog. |
| Raise the floors at the retirement of a returned predecessor too | That deletes the results of the successor's own recent writes. |
| Clients resolve every conflict of a caller's ID | One more request for each conflict, also in a cluster without predecessors. |

The first attempt refused the IDs of the shell and PHP recipes, whose times are whole seconds. So the opening waits for the next second.

**Cost.** Opening a successor needs all its shards, and up to 1 s. A write whose ID is from before the opening is `unknown` instead of saved. Until all predecessors are retired, a conflict with a caller's ID is `unknown`.
An upgraded successor needs one `succeed --predecessor retired`. A retired cluster with an unavailable shard takes 3 s for a page of tokens.

**Limits.** A predecessor that [returns after a disaster](bug-returned-predecessor-serves.md) knows of no successor, so it can fail an ID that the successor saves. The floor compares the clocks of two clusters.

**Tests.** `TestSuccessorSavesNoWriteThatItsPredecessorHasFailed`, `TestConflictOfACallersIDIsUnknownWhileAPredecessorMayRun`, `TestSuccessorFailsNoWriteUntilEveryPredecessorIsRetired`,
`TestSuccessorOfAnEarlierFormatAssumesThatItsPredecessorRuns`, `TestTokenSnapshotMarksAnIncompleteRetirement`, `TestTokensOfAnIncompleteRetirementOpenNoSuccessor`, and the successor tests of the Python and JavaScript clients.
