# One dead node and 2 s of skew blocked a replacement and an offboarding

Fixed. Found by an independent test of the operator's tools: `clock_skew_blocks_replacement_and_offboarding`.

**Symptom.** With one of three nodes dead and another clock 2 s ahead, `offboard` failed with 503, and a new node never joined. No log gave the reason.

**Cause.** A join, a drain and a rotation required a new measurement within 1 s, although catalog versions order them.

**Fix.** They accept an earlier measurement, or a time within 2 minutes. A node whose step no collector commits logs a warning. `node add --wait` does not show that reason.

**Cost.** A cutoff's time, which only names it, can be 2 minutes off. A drain or a rotation first waits 2 s for the measurement.

**Tests.** `TestNodeJoinsWhileTheRemainingClocksDiffer` and `TestRotationNeedsOnlyAnApproximateTime`.
