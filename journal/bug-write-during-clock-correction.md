# Values written during a clock correction escaped `exposure`

**Found by** the independent check of the [fix for wrong clocks](bug-majority-of-wrong-clocks.md) (`check2-access-write-during-clock-correction-escapes-exposure`). Clocks that were 30 s ahead were corrected under load. `exposure` later exited with 0, although 7 to 10 of about 410 values had not moved.

**Cause.** A step is subtracted only from the times of earlier epochs. The groups rotated [without the margin](bug-relocation-depends-on-clocks.md), and a node that had yet to measure again recorded the old time in the new epoch.

**Fix.** Restoring the margin was not enough: in the simulator, a node whose measurements failed still did so. Until a node has measured after learning of a step, its objects get at most the time of their group's draw, and a group that it draws does not count as following the step.

**Cost.** Such objects look up to one epoch older. A leader that cannot measure after a step delays requested rotations.

**Test.** `TestNodeThatMissedAClockStepRecordsNoLateTime`.

**Since replaced** by [recorded cutoffs](recorded-cutoffs.md), which track no clock step. The test keeps its schedule as `TestPlacementOfANodeThatMissedAClockStepIsExposed`.
