# A restored shard took a late part or copy as a new request

Fixed. A lead of an independent test of the write fixes, confirmed in the state machine. The last row was found by reading, during the fix.

**Symptom and cause.** A reset loses the shard's results and import runs, and a restore of all shards expired the results. Both expire the earlier IDs, but these requests carry later ones.
So each passed as new, and could overwrite a write that followed the restore.

| Request | Fix | Cost |
|---|---|---|
| A part of a divided import that started before a reset | Parts also open their run in the system shard. A shard that was reset after the start there refuses each remaining part. | One more commit and catalog read for each command of a part, which now needs the system shard |
| A proxy's copy of a write without an ID, after a reset | For 16 minutes, the shard answers 428 [where a copy could do harm](bug-reset-refuses-plain-writes.md). | Those writers must send an ID, or wait. |
| The same, after a restore of all shards | The restore moves those results up to its floor. | Identical requests are refused for up to 20 minutes from the restore, and their results count against the shard's limit. |
| An import or a write whose ID is from a clock that is ahead, after a reset | The catalog records the greatest lead before a shard gets such an ID, and the reset waits for it. | A reset takes 2 s longer, or up to 5 minutes once a writer's clock was that far ahead. An ID that exceeds the record needs the system shard. |

**Rejected options.**

- Refusing all divided imports for 72 hours would stop the import that replaces the lost data.
- Asking the other data shards for the import's start fails if they were reset too.
- Refusing a write without an ID only for keys that changed after the reset would still let a copy undo a write of the backup.
- A fixed wait of 5 minutes would lengthen every outage, also with correct clocks.

A new cluster shares no import or write result with the one whose backup it restores. A divided import that started before the upgrade to format 4 has no run in the system shard.

**Tests.** `TestPartAfterAResetKeepsTheStartOfItsImport`, `TestResetExpiresTheIDsOfClocksThatAreAhead` and `TestCopyOfAWriteWithoutIDHasNoEffectAfterARestore` in the simulator,
`TestCopyOfAWriteWithoutIDHasNoEffectAfterAReset`, and the end of `TestLostShardIsRestoredAlone` in `cmd/shiftkv`.

The longer wait exposed a fault of `TestResetRenewsLargeValuesOverSlowLinks`: its final reads of 1 MiB at 1 MB/s fit their timeout only with one hop. On the previous release, they failed for 3 of 12 start times.
The test is unchanged, and passes at its own start time.
