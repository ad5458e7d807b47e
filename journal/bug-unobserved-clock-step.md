# `exposure` misses a clock correction that no node saw (open)

**Found by** a review of the [fix for wrong clocks](bug-majority-of-wrong-clocks.md) (KB26). If most clocks were ahead, and are corrected while every node is stopped or by slewing, `exposure` can exit with 0 falsely for a cutoff of the operator's own, and `relocation start` can skip those placements. `offboard` and its cutoff are not affected.

**Cause.** The placement times are too late, and nothing records it.

**Fix.** None is possible. Take two clusters. In one, the clocks are an hour ahead, a value is placed at 10:00, and all nodes stop. In the other, the clocks are right, the value is placed at 11:00, and all nodes stop. Both start at 12:00 with right clocks and identical disks, and the right answers for the cutoff 10:30 differ. The only safe answer to both is 2, after every full restart, until all data has moved again. Slewing defeats even that, since Linux slews the monotonic clock too.

**Test.** Expected failure: `TestPlacementIsExposedAfterAClockStepDuringAnOutage`.
