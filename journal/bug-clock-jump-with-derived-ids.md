# A jump of the clocks during writes stopped all writes

Fixed, except for the time that writers' clocks have shown. Found by an independent test of the core: `clock-jump-with-plain-writes-stops-shard`. [The floor's catch-up](bug-write-id-floor-lag.md) caused it.

**Symptom.** All clocks were a year ahead for 40 s, during 9,000 writes without an ID. Every later write got 410, and `status --check` exited with 0.

**Cause.** Derived IDs and key markers counted as independent proof that the floor lags, although their times come from the same clocks.

**First fix.** While a shard has space, only a client's ID is proof, and the floor follows no forward step that the leader's process has observed. Once 3/8 of the result limit is far above the floor, any results suffice.
After an outage, a shard with only such writes thus keeps that many results for longer. A floor could still pass the present: if the clocks stayed wrong for that many writes, or for hours, or if the nodes started with the same wrong time as their clients.

## Correcting the floor

Lowering the floor had been rejected, because an ID whose result was evicted could take effect again. But a jump leaves a gap in which no ID was ever used.
From format 8 on, the state covers the times of all clients' IDs with a few ranges. The leader lowers a floor that is over 19 minutes ahead into such a gap, and the ranges stay expired.

The leader first waits 19 minutes from the backward step. The first version did not, and saved a write 5 s after the clocks were corrected.
An independent test, `backward_step_repeats_write`, then stepped all clocks back for a minute into a gap. That looks the same, so the shard evicted its current results, and a copy of a PUT without an ID undid a later write.

A write of a correct clock during the jump postpones the floor's catch-up, so the shard fills with results of the future instead (`future_results_fill_shard`, from the same test).
After the same wait, a correction therefore also evicts the results that are over 3 hours ahead, if they take a quarter of the limit. `TestResultsOfAClockJumpLeaveTheShard` shows that.

| Other option | Verdict |
|---|---|
| Keep the results of the future, since they are valid | Built first, and it passed in the simulator. On real nodes those results filled the shard, so writes got `shard-full` instead of 410. |
| Remember only the newest evicted ID | One write of an operator with the wrong clock would prevent the correction. |
| Record the IDs when their results are evicted | It misses the IDs that were answered `expired`, which is final too. Results also do not show which belong to a client. |
| Refuse writes instead of following the clocks | A restarted node cannot tell a jump from an outage. |

Three things had relied on a floor that never returns, and a duplicate of either of the first two could have deleted a current value:

- A value offload's ID is dated at the floor. It now names the last correction.
- A derived ID is in no range, or writes without an ID would be refused when the wrong time comes. They get 428 until the floor moves again, and always if their value precedes the correction.
- A repeated write and the release of a value were answered without a command, and so without a range. Such an answer now needs one.

**Cost.** Each command looks up its IDs in at most 8 ranges. The shard refuses all writes for about 20 minutes after the clocks are corrected, and writes without an ID for 19 more. Every earlier ID is then `expired`.

**What remains.** If writers had the wrong time too, the shard refuses new IDs when that time comes, for as long as those writers had used it. `status --check` reports that. Telling those IDs from new ones would need every result.
Results that are under 3 hours ahead are not evicted, so after a shorter jump a full shard stays full until that time (`short_clock_jump_fills_shard`, from a later test).
A smaller lead was not tried: ranges within an hour merge, so the eviction could expire IDs of the near future. `TestResultsOfAShortClockJumpLeaveTheShard` is the expected failure.
No correction is possible if the floor passed the present before the finalization of format 8, or if a restore or a waiver ran meanwhile.

**Tests.** `TestWritesDuringAClockJumpKeepTheFloorInThePast`, `TestFloorCatchesUpBeforeWritesWithoutAnIDFillTheShard` and `TestWritesResumeAfterAClockJumpThatFilledAShard`.
`TestBriefBackwardStepEvictsNoResult` covers the wait. `TestCorrectionsChangeNoFinalAnswer` draws arbitrary floors and IDs, and `TestDuplicatesFromBeforeACorrectionDeleteNoValue` covers the first two items above. `TestWriteOfAClockJumpStaysExpiredWhenItsTimeComes` ends with the expected failure.
