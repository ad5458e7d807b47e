# One broken link to the small zone stopped a shard's writes

**Found by** an independent test of the disks (`check2-disks-broken-link-stops-zone-writes`).

**Symptom.** The leader could not reach the only node of zone b, but all other nodes could. Writes failed for 12 to 110 s.

**Cause.** Only the leader asks for [the second zone's confirmation](bug-large-zone-commits-alone.md), and it kept its majority.

**Fix.** While it refuses writes, the leader has a random member repeat each probe of the outside nodes. It steps down if only that member gets an answer, so an outage of the zone causes no election.
It then does not campaign for 4 s. Without that delay, writes still failed after 8 s in a run with three nodes.

**Cost.** Writes still wait for the detection and one election. During a zone outage, each shard sends up to four more requests a second.

**Tests.** `TestLeaderWithoutALinkToTheSmallZoneStepsDown` and `TestLeaderStaysWhileNoMemberReachesTheSmallZone`.
