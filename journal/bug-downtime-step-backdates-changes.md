# A backward step during the follower's downtime backdates changes

**Open. Found by** an independent test of the archive, `backward_step_in_downtime_backdates_changes`. The previous release has it too, and [the checks of times](bug-archive-stores-wrong-times.md) miss it.

**Symptom.** The follower had been stopped for 25 s when the nodes' clocks stepped back by 20 s, and a token overwrote 8 keys. For a point 2 s before the step, `undo` found no change, and `restore` kept all 8 forged values. Both exited with 0.
If the clocks stay wrong, that ends when the follower accepts the step, after about 70 s. If they were corrected before its start, nothing ends it.

**Cause, by reading.** In `checkBatch`, `isBackdated` compares with `ConfirmedUntil`, which stays at the start of the downtime, and `acceptTime` allows `maxCommitDelay`, 30 s, before the shard's latest time. No reading falls below the cursor's.

**Options, untested.** Open an undated range as soon as a caught-up reading is over 6 s behind. A corrected step needs a comparison with the shard's own latest time, which a slow commit also fails.

**Test.** `TestBackwardStepDuringDowntimeBackdatesNoChange` is the expected failure, with both variants.
