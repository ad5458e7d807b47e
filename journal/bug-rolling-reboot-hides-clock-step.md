# A rolling reboot hid a backward clock step

**Found by** an independent test of [an earlier fix](bug-unobserved-clock-step.md) (KB26): `check3-clocks-rolling-reboot-hides-clock-step`.

**Symptom.** Two nodes, 30 s ahead, rebooted in turn with right clocks. `exposure` then exited with 0 for a value that had not moved.

**Cause.** Only a process that measured before and after a step saw it. The first new process could not measure while the two clocks differed. Both recoveries were verified, so no outage was recorded either.

**Fix.** Clock replies and recovery replies carry the sender's last measurement, its age, and the steps before it. A process compares its first measurement with the one that shows the largest step, and passes that on until then.
Clock replies alone would not do, because a recovery can end before any arrives. A measurement on the disk was rejected, because the downtime would hide a step of equal length. The inherited time never serves as the cluster time.

**Cost.** Three integers in those replies. The step is underestimated by the delay of a reply.

**Test.** `TestPlacementIsExposedAfterARollingRebootCorrectsTheClocks`, which also checks that further restarts do not count the step again.

**Since replaced** by [recorded cutoffs](recorded-cutoffs.md), which track no clock step. The test keeps its schedule, and checks a recorded cutoff.
