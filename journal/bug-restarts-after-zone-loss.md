# Restarts just after the loss of a zone stop a shard

**Found by** `TestZonesAreLostInTurnUnderLoad`, in which another 2% of the nodes crash every 5 s.

**Symptom.** A group of 17 had 11 members left. Two restarted and a third crashed before it had rotated, and the shard stopped for about 5 s. No write is lost.

**Cause.** A restarted member votes only after replies from majority + k, which is two thirds of the group. Without a zone, every crash therefore costs a vote until the rotation.
The odds that `plan` prints count only the nodes that are down at one moment. If the rotation takes 6 s and a node is down for 10 s, the share is 3.2% instead of 2%, and the odds at 4,096 nodes are about 0.01 instead of 0.0007 (an estimate).

**Partial fix.** The group rotates at any age once a whole zone is missing, and its draw has shorter rounds. A successor leads after 4.5 to 6.6 s, or 9 s if an idle leader was in that zone.
Before, 1 of 18 simulated losses at 48 nodes stalled a shard. Afterwards none of 18 did, and none of 9 at 256 nodes. But one run of a later commit stalled again.

**Open.** A smaller recovery quorum is unsafe with k old disks. Each new leader waits 2.5 s before it counts a member as missing, and could use [the node's suspicion of the zone](zone-loss.md) instead. That was not tried.

**Test.** `TestShardSurvivesRestartsJustAfterTheLossOfAZone` in `internal/sim` is the expected failure.
