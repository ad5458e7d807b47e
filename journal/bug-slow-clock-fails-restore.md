# A restore from a slow clock closed the cluster, and failed

Fixed. Found by an independent test of the operator's tools: `slow_clock_restore_closes_cluster`.

**Symptom.** With a clock 0.1 s behind, `backup restore` closed every shard and failed with 410, at each repetition.

**Cause.** The start of a restore, and a reset, raise the write ID floor to the cluster time. The restore's own imports had IDs from the client's clock.

**Fix.** The client reads the floor of each closed shard, and dates a restore's IDs no earlier than that floor plus the monotonic time since. That works with the nodes of the earlier release too.
Waiting for the local clock would take up to 5 minutes. The time of `GET /v1/restore` may come from another node than the floor, and be a second earlier. Neither was built.

**Cost.** One more request for each shard.

**Test.** `TestRestoreWithASlowClockSendsIDsAboveTheFloor`.
