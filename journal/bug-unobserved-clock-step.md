# `exposure` missed a clock correction that no node saw

**Fixed** by [recorded cutoffs](recorded-cutoffs.md), slewing and the stalled `relocation start --wait` included. That design deleted the fixes below, which this file keeps as a record.
`TestPlacementIsExposedAfterTheClocksWereSlewed` and `TestRelocationAfterAnOutageNeverNeedsARotation` now pass.

**Found by** a review of the [fix for wrong clocks](bug-majority-of-wrong-clocks.md) (KB26). If most clocks were ahead, `exposure` could exit with 0 falsely for a cutoff of the operator's own, after a correction during an outage, in steps of under 3 s, or by slewing. `offboard` and its cutoff are not affected.

**Cause.** The placement times are too late, and nothing records it.

**Fix for an outage.** The right answer is unknowable. A value placed at 10:00 under clocks an hour ahead leaves the same disks as one placed at 11:00 under right clocks. So `exposure` says that it cannot tell, and exits with 2, while a shard has a placement from before its last unverified recovery. Descriptors already record those epochs. Counting the outage as a step was rejected: it would repeat the last unthrottled relocation after each power loss.

**Fix for small steps.** A node adds them up until they exceed 3 s. Two large steps in a row were already counted.

**Cost.** After most members of a group were down at once, as in an upgrade, `exposure` with a cutoff of your own exits with 2 until that shard's data has moved. That takes one relocation period, or `relocation start`.

**Fix for `relocation start`.** It still compared those times with its cutoff, and reported success without moving the data. The default cutoff could skip data too, once a wrong time had passed.
If a shard has such a placement or is unavailable, the request now commits a step of unknown size: `ClockStepVersion` equals `RelocationVersion`. Every group rotates, and the prefix's objects from before the outage move, whatever their times are. A relayout would have ignored the prefix.
That costs a rotation, more data than the cutoff selects, and up to 8 s for the request while a shard is unavailable. The sum of earlier steps applies again to what has not moved.

**Regressions of that fix**, found by an independent test of it and by reading:

| Symptom | Cause | Fix |
|---|---|---|
| `--wait` never ended while rotation was stalled, although the data had moved. | Every epoch before the requested rotation was selected. | Only epochs up to the outage are selected. |
| With `--cutoff`, it still did, and nothing moved. | The scheduler and the workers learned of the step only from the rotation. | Both select those epochs at once. Changing only the scheduler rewrote the pages without moving their values (`TestRelocationWithAnEarlyCutoffCompletesWhileRotationIsStalled`). |
| A cutoff of 1970 or earlier rewrote pages without end. | `RelocateBefore` stayed zero, which means a flush. | It is at least 1. |
| A measured step during the relocation let `--wait` end early. | It ended the equality of the two versions. | The step raises both. Until the next request, such a step also moves the prefix's data from before a later outage. |
| With `--prefix` and an unavailable shard, the request could take 16 of its 20 s. | It surveyed twice. | It surveys once. A survey that precedes the last request counts that request as incomplete. |

**Left open by these fixes.** `--wait` still needs a rotation if the group has had none since its outage, because its epoch cannot separate new placements from old ones.
It also does after any measured step: the settings do not show whether the group was drawn after that one, so `ClockLead` applies to its epoch.

**Fix for the exposure age.** No upper bound is known, so `status` says "at least", `--max-exposure-age` warns, and `uncertain_shard_count` and `shiftkv_uncertain_shards` are positive. The gauge of the age stays, because its alert is right for a lower bound, and would otherwise be silent for a day after each upgrade.

**Also left open: slewing.** Linux slews the monotonic clock too, so no node sees it. `CLOCK_MONOTONIC_RAW` is not slewed, but also keeps the error of the oscillator. The simulator's monotonic clock behaves like it, and gave these results with 5 nodes:

| Allowed drift | Slew of 8.3% | Slew of 0.09% | One oscillator 0.05% fast | One oscillator 7% fast |
|---|---|---|---|---|
| 0.1%, as released | found | missed | no false step in 6 h | 73 false steps in 1 h |
| 0.01% | found | found | 2 false steps in 6 h | 73 false steps in 1 h |

[Virtual machines have had errors of 7%](https://github.com/microsoft/WSL/issues/8204). A time daemon can correct the monotonic clock for them, but not the raw one. Each false step costs a rotation, and makes all earlier placements count as older by the sum of all steps. So the raw clock was not adopted.
While a slew lasts, a node has the same readings as with a fast oscillator. Counting it only at its end would leave the answer wrong until then, and a majority of oscillators fails for virtual machines on one host.

**Tests at that time.** `TestExposureCannotTellAfterAnOutageUntilTheDataHasMoved`, `TestPlacementIsExposedAfterAClockStepDuringAnOutage`, `TestPlacementIsExposedAfterClockStepsInARow`, `TestRelocationMovesValuesFromBeforeAClockStepDuringAnOutage`, `TestRelocationAfterAnOutageMovesOnlyItsPrefixAndOnlyOnce`, `TestRelocationWithACutoffMovesPlacementsFromBeforeAnOutage`, `TestExposureAgeIsALowerBoundAfterAnOutage`. For the regressions: `TestRelocationAfterAnOutageCompletesWhileRotationIsStalled`, `TestRelocationAfterAnOutageMovesValuesWithACutoffOfZeroOrLess`, `TestMeasuredClockStepNeitherEndsNorRepeatsARelocationAfterAnOutage`, `TestPrefixRequestSurveysOnceAndKeepsARelocationThatTheSurveyLacks`.
Only the simulator had wrong clocks. The second test expected a failure for the placement time after an outage, which is unknowable. It now requires that the age is flagged as a lower bound. Expected failures: `TestPlacementIsExposedAfterTheClocksWereSlewed` and `TestRelocationAfterAnOutageNeverNeedsARotation`.
