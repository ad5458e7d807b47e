# A majority of wrong clocks makes old placements look new (open)

**Found by** a review of the clocks (KB26, KB28, KB51). `exposure` and `offboard` can then report safety falsely, and imports and removals can fail.

**Cause.** Placements and cutoffs are compared by the cluster time, which that majority defines.

**Fix.** None was attempted. Cutoffs would have to be epochs of each shard, which a time from the operator cannot name.

**Test.** Expected failure: `TestPlacementUnderFastClocksIsExposedAfterTheirTimeHasPassed`.
