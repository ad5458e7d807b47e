# A distant member counts as inactive

**Found by** an independent test of [slow links between zones](bug-slow-link-counts-as-blocked-tcp.md). cc7fc4f has it too.

**Symptom.** With round trips of 90 to 140 ms between two zones, `status --check` of an idle cluster can exit with 2, because a shard "has no active member outside zone". Writes succeed.

**Cause.** `findActiveMembers` waits for 6 times the node's timeout for a round trip, which is 90 ms while the samples come from near peers.

**Open.** No fix was tried. A longer wait delays each status while a member is down, and changes which slow members `ok-to-stop` counts as active.

**Tests.** `TestDistantMemberIsActive` is expected to fail. Its assertion holds with a round trip of 14 ms.
