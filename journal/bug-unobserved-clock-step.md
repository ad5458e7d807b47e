# `exposure` missed a clock correction that no node saw (open for slewing)

**Found by** a review of the [fix for wrong clocks](bug-majority-of-wrong-clocks.md) (KB26). If most clocks were ahead, `exposure` could exit with 0 falsely for a cutoff of the operator's own, after a correction during an outage, in steps of under 3 s, or by slewing. `offboard` and its cutoff are not affected.

**Cause.** The placement times are too late, and nothing records it.

**Fix for an outage.** The right answer is unknowable. A value placed at 10:00 under clocks an hour ahead leaves the same disks as one placed at 11:00 under right clocks. So `exposure` says that it cannot tell, and exits with 2, while a shard has a placement from before its last unverified recovery. Descriptors already record those epochs. Counting the outage as a step was rejected: it would repeat the last unthrottled relocation after each power loss.

**Fix for small steps.** A node adds them up until they exceed 3 s. Two large steps in a row were already counted.

**Cost.** After most members of a group were down at once, as in an upgrade, `exposure` with a cutoff of your own exits with 2 until that shard's data has moved. That takes one relocation period, or `relocation start`.

**Open: slewing.** Linux slews the monotonic clock too. `CLOCK_MONOTONIC_RAW` could show a fast slew, and was not tried. A slow one looks like the drift of an oscillator, for which a node allows 0.1%. The exposure age and `relocation start --cutoff` also still trust the times from before an outage.

**Tests.** `TestExposureCannotTellAfterAnOutageUntilTheDataHasMoved`, `TestPlacementIsExposedAfterAClockStepDuringAnOutage`, `TestPlacementIsExposedAfterClockStepsInARow`. Only the simulator had wrong clocks. Expected failures: `TestPlacementIsExposedAfterTheClocksWereSlewed`, and the last assertion of the second test, for the placement time after an outage.
