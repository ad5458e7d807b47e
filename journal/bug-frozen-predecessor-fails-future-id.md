# A frozen cluster failed a future write ID that its successor saved

**Found by** an independent test of write IDs, with `frozen_predecessor_fails_future_id`. After the freeze and the final backup, an ID that was 2 minutes ahead resolved as `failed`. The cluster was lost, and its successor saved a delayed copy.

**Cause.** A regression. When `cluster retire` began to [wait for decided IDs](bug-succession-ignores-write-id-lead.md), the check of a frozen cluster was removed as redundant, with its assertion. But a disaster skips that wait.

**Fix.** A frozen cluster fails no ID that is ahead, now under [a catalog that the shard has ordered](bug-retired-predecessor-fails-write-id.md).

**Cost.** During a freeze, a writer with a fast clock gets `unknown` until the time of its ID. The cancellation is still recorded, so `retire` waits for that time.

**Tests.** `TestClusterFailsNoWriteIDThatItsSuccessorMaySave`, and the assertion is back in `TestSuccessorSavesNoWriteThatItsPredecessorHasFailed`.
Two tests of the waits had only a lead of 12 s, which a slow move outlasts without any wait. Each now also requires that the move stops at a lead of 4 minutes.
