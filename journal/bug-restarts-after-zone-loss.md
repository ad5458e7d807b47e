# Restarts just after the loss of a zone stop a shard

**Found by** `TestZonesAreLostInTurnUnderLoad`, in which another 2% of the nodes crash every 5 s.

**Symptom.** A group of 17 had 11 members left. Two restarted and a third crashed before it had rotated, and the shard stopped for about 5 s. No write is lost.

**Cause.** A restarted member votes only after replies from majority + k, which is two thirds of the group. Without a zone, every crash therefore costs a vote until the rotation.
The odds that `plan` prints count only the nodes that are down at one moment. If the rotation takes 6 s and a node is down for 10 s, the share is 3.2% instead of 2%, and the odds at 4,096 nodes are about 0.01 instead of 0.0007 (an estimate).

**Partial fix.** The group rotates at any age once a whole zone is missing, and its draw has shorter rounds. A successor leads after 4.5 to 6.6 s, or 9 s if an idle leader was in that zone.
Before, 1 of 18 simulated losses at 48 nodes stalled a shard. Afterwards none of 18 did, and none of 9 at 256 nodes. But one run of a later commit stalled again.

**Open.** A smaller recovery quorum is unsafe with k old disks. So only a faster rotation helps, and two ways to use [the node's suspicion of the zone](zone-loss.md) gained too little.
The commit "Use the silence of a zone to start and to end a draw sooner" has both. Each row has 24 groups of 48 simulated nodes at the design load, with zones 30, 80 and 150 ms apart.

| Time from the loss until the successor is known | Least | Median | Greatest |
|---|---|---|---|
| Unchanged | 4.0 s | 5.25 s | 5.8 s |
| The draw ends after two rounds if only a silent zone is lacking | 3.6 s | 5.2 s | 6.4 s |
| Also, a new leader counts the zone's silence from before its term | 3.6 s | 4.85 s | 6.4 s |

Half of that time is the 2.5 s after which a member is missing. With less, each brief outage of a link would rotate every shard twice, and leave it in two zones meanwhile.

**Test.** `TestShardSurvivesRestartsJustAfterTheLossOfAZone` in `internal/sim` is the expected failure.
