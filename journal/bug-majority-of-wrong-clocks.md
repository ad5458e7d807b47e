# A majority of wrong clocks made old placements look new

**Found by** a review of the clocks (KB26, KB28, KB51). `exposure` and `offboard` could exit with 0 while data had not moved. A `node remove` that started under fast clocks waited for their time.

**Cause.** Placements and cutoffs were compared by the cluster time, which that majority defines.

**Fix.**

- `offboard`, `rotate` and roster changes now compare [the order of events](../docs/protocol.md#cutoffs). An [earlier analysis](clocks.md) expected an epoch of each shard in the settings. Each group's descriptor holds it instead, so a request needs no answer from a blocked shard.
- A time from the operator names no event. So nodes commit each backward step of the cluster time, and earlier epochs count as older by it. `exposure` also adds the cluster's lead over the local clock.

Rejected without being built: treating everything before a step as infinitely old would move all data after a step of 4 s. Subtracting the step by time, not by epoch, would move new placements again and again for as long as the step.

**Cost.** Data that moves before its shard has rotated moves twice. A step causes one rotation, and raises the exposure age by the sum of all steps until the data has moved.

**What remains.** No node can see [a correction during a full outage](bug-unobserved-clock-step.md). An import that is refused while all clocks are 10 minutes behind (KB51) gets an explicit error, from the documented limit on future write IDs.

**Tests.** `TestRelayoutMovesEverythingWhateverItsCutoffTime`, `TestPlacementUnderFastClocksIsExposedAfterTheirTimeHasPassed`, `TestRelocationAfterAClockStepMovesValuesWhoseTimeHasPassed`, `TestOffboardingDoesNotTrustPlacementTimes`, `TestExposureAddsTheLeadOfTheClusterTime`.

**Since replaced** by [recorded cutoffs](recorded-cutoffs.md), which track no clock step. `exposure` no longer certifies a time from the operator, so `TestExposureNeverCertifiesATypedTime` replaces the last test.
