# Restarts just after the loss of a zone stop a shard

**Found by** `TestZonesAreLostInTurnUnderLoad`, in which another 2% of the nodes crash every 5 s.

**Symptom.** A group of 17 had 11 members left. Two restarted and a third crashed before it had rotated, and the shard stopped for about 5 s. No write is lost.

**Cause.** A restarted member voted only after replies from majority + k, which is two thirds of the group. Without a zone, every crash therefore cost a vote until the rotation,
whereas the odds that `plan` prints count only the nodes that are down at one moment.

## First fix: rotate sooner

The group rotates at any age once a whole zone is missing, and its draw has shorter rounds. A successor leads after 4.5 to 6.6 s, or 9 s if an idle leader was in that zone.
Before, 1 of 18 simulated losses at 48 nodes stalled a shard. Afterwards none of 18 did, and none of 9 at 256 nodes. But one run of a later commit stalled again.

Two ways to use [the node's suspicion of the zone](zone-loss.md) gained too little.
The commit "Use the silence of a zone to start and to end a draw sooner" has both. Each row has 24 groups of 48 simulated nodes at the design load, with zones 30, 80 and 150 ms apart.

| Time from the loss until the successor is known | Least | Median | Greatest |
|---|---|---|---|
| Unchanged | 4.0 s | 5.25 s | 5.8 s |
| The draw ends after two rounds if only a silent zone is lacking | 3.6 s | 5.2 s | 6.4 s |
| Also, a new leader counts the zone's silence from before its term | 3.6 s | 4.85 s | 6.4 s |

Half of that time is the 2.5 s after which a member is missing. With less, each brief outage of a link would rotate every shard twice, and leave it in two zones meanwhile.

## Second fix: recover from current members

This entry first said that any smaller recovery quorum is unsafe with k old disks. That holds only for replies from disks. A **current** member has not restarted, or has recovered and reached its floor,
so its reply needs no trust in its disk, and half of the group shares such a member with every majority. That is now a quorum. The replies already had the flag.

The doubt was a responder that forgets the Raise afterwards, which the margin of k had covered. But it must then recover itself. Its Query follows the election in question, so it rejects that leader again,
and its new incarnation enlarges the fence set, as the forgotten one did.

To test that argument alone, *every* member may get an old disk, any number of times, and only current members count:

| Subject | The rule | Planted faults |
|---|---|---|
| The design's model on etcd's Raft: 26,160 runs of 3 to 37 members | No violation, in 101,000 rounds | Counting a recovering member, one below its floor, or one member too few each gave stale reads or lost writes. |
| The production group in 3,000 random schedules of 4 to 13 members | No violation, in 174,000 reads | One member too few failed 3 schedules. |

With both quorums and at most k old disks, 22,160 runs of the model were also live, and 2,300 of the simulator's seeds from three families passed.

The gain was measured on 60 simulated losses at 48 nodes. Each second for 12 s, one of the other 32 nodes restarts and the next crashes, which is five times the rate of the test above. Reads have no client's retry.

| Recovery | Losses with a missed read | Missed reads, of 1.25 million |
|---|---|---|
| majority + k | 17 | 11,521 |
| **Or half of the members, if current** | 8 | 1,450 |
| Also, such a round does not wait for silent members (the commit "Probe a lost zone ten times a second, and end a verified round at once") | 8 | 1,383 |

Three of the last row's losses were traced. In two, at least three of a group's 11 or 12 members had crashed within 3 s, the leader included. In the third, 4 reads missed while a group had repeated elections.

## Open

A member lacks its vote while it is down, and for about 0.6 s after its restart, or up to 4 s if the group has no leader. If that leaves under half of the group current, the shard stops until majority + k run, which without a zone is every survivor.
No protocol can do better with k old disks: a write may be on the lost zone, the crashed member and the two restarted ones alone, and the others cannot tell whether those two have forgotten it.
With equal zones, a group of 27 stops only if 5 of its survivors are out at once, and one of 37 if 6 or 7 are.

**Tests.** `TestShardSurvivesRestartsInTurnWhileAZoneIsLost` in `internal/sim`, and in `tstore`, `TestCurrentMembersRecoverAnotherBelowMajorityPlusK`, `TestMemberBelowItsFloorVerifiesNoRound` and `TestVerifiedRoundOutlastsTheRollbackOfAResponder`.
`TestShardSurvivesRestartsJustAfterTheLossOfAZone`, which has three faults at the same instant, is the expected failure.
