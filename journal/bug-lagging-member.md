# A lagging member never caught up, and counted as active

**Found by** an independent test of liveness, `liveness/lagging_member_never_catches_up`. On 3 nodes at 5,500 writes/s, a follower was
paused for 15 s, and was still behind 25 s later. `ok-to-stop` approved the other follower, and writes stopped for 4 s.

**Cause.** A snapshot moves at 3 MB/s, and compaction kept 4,096 entries whatever a member was fetching. Each snapshot was behind
the leader's log when it arrived. A member was active if it answered a barrier, whatever its log had.

**Fix.** The leader keeps the entries that a member needs after its snapshot, while that member answers, up to 8 times the size at
which the log is compacted. A member is active only if it has the state, and every entry that was applied 1 to 2 s ago. Comparing
with the newest entry would make a healthy member with a slow sync inactive under any load.

**Cost.** During a catch-up, a leader holds up to 8 times the state's size in entries, or 32 MiB if that is more.

**Tests.** `TestLaggingMemberCatchesUpWithAFastLog` and `TestLaggingMemberIsNotActive` in `internal/sim`.
