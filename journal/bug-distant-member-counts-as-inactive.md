# A distant member counts as inactive

**Found by** an independent test of [slow links between zones](bug-slow-link-counts-as-blocked-tcp.md). cc7fc4f has it too.

**Symptom.** With round trips of 90 to 140 ms between two zones, `status --check` of an idle cluster can exit with 2, because a shard "has no active member outside zone". Writes succeed.

**Cause.** `findActiveMembers` waits for 6 times the node's timeout for a round trip, which is 90 ms while the samples come from near peers.

**Fix.** A node [measures the distance of each peer](distance.md), and the wait grows by three times that of the farthest member. In one data center it is unchanged.

**Limit.** A distance that grows while the cluster runs is learned from two requests to that peer and four pings. On an idle cluster that takes some tens of seconds.

**Tests.** `TestDistantMemberIsActive`.
