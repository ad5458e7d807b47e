# Versions repeated after `recover-without`

**Found by** an independent test of restores, `restore/recover_without_repeats_versions`. A new value got the ETag of a lost one, so a reader got 304. The feed and an archive omitted 20 of 29 new writes,
`import finish` confirmed a lost key, and a write that was resolved as failed took effect. The same test suspected `acknowledge-divergence`, and a simulation showed a repeated version there.

**Cause.** The version counter, the feed's sequence, the results of write IDs and the import runs all went back with the history.

**Fix.** A [generation switch](generation-switch.md) follows both commands. The counter then also exceeds that of any earlier backup, so a later reset does not take the state for the older one.

**The system shard** goes back in the same way, and a simulation showed a revoked token working again. Closing it would leave no token to authorize the repair. Instead, a node that replaces its copy of the catalog
commits the revocations that only its old copy had. It spares the administrators if none would remain, because their replacements are lost too.
Restoring lost tokens was rejected: a node that was down for long would revive those whose tombstones are gone.

A revoked token works until that commit, which follows within 5 ms for each node of the roster, or from the return of a waived node. A revocation that no node has is lost like any other write. So are removals and freezes, which the command's help and the runbook say.

**Tests.** `TestWaiverReusesNoVersionWriteIDOrImportRun`, `TestWaiverExpiresFeedPositions`, `TestAcknowledgedDivergenceReusesNoVersion` and `TestLostRevocationsAreRepeated`.
