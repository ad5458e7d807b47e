# Intact disks refilled after a proposal had timed out

**Found by** a run of c3d337a on 4,096 nodes, in which 363 of about 760 restarted nodes refilled, and reproduced in the simulator. No data was at risk.

**Cause.** A node kept every uncommitted copy sequence of a shard, and sent them all with its next proposal. After a timeout that could be
minutes later. If a holder had restarted meanwhile, the shard saw a conflict between its two processes, and told it to refill.

**Fix.** A copy sequence travels only in the commands that propose its reference ([copies.md](copies.md#who-owns-a-copy-sequence)).

**What remains.** A proposal that commits after its holder has restarted and taken another copy still causes a refill of that shard. The shard cannot tell it from a rollback.
The log names that cause, and `TestRefillLogsItsCause` scripts it. It probably explains the 30 refills in 4,900 restarts at `9634a063`, whose congestion let a relocation
propose its copies up to 20 s after their sync, but that run logged no cause. Without the congestion, none of 831 real restarts at `119ea528` refilled, and none of 360 simulated ones.
An exact rule would need each late sequence in the shard's state, to save one scan of a shard.

**Test.** `TestIntactDiskIsNotRefilledAfterAProposalTimesOut` in `internal/sim`.
