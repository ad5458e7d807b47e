# A brief stall makes `status --check` report a degraded shard

Fixed. **Found by** a run of CI on a machine with a load of 130, in which `TestLostShardIsRestoredAlone` got "1 of 5 shards are degraded" from a healthy cluster. Three repetitions passed.

**Cause.** A member counted as active only if it answered within six round trips, which is 90 ms on a fast network. The run's log does not show that this was the cause there, but a pause of 200 ms gives that report in the simulator.

**Fix.** While a quarter of the members is missing, the check waits 400 ms longer. A status of a shard that really is degraded takes that much longer.

**Test.** `TestBriefStallOfMembersIsNotReportedAsDegraded`.
