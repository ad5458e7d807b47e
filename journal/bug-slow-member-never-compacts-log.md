# A slow member that serves a hot key does not compact its log

**Open. Found by** a code review, and confirmed in the simulator.

**Symptom.** One follower's syncs took 50 ms. The shard had 500 writes/s, half of them to one key, which was read through that follower 500 times a second.
With a compaction threshold of 256 KiB, its log had 2.5 MB after 20 s, and the other logs 0.13 MB. The log thus escapes its share of `memory_limit` until the group rotates. Uniform keys or a slow leader did not cause it.

**Cause.** `group.applyCommitted` compacts only if the state is exactly at the index that Raft has handed over, which is synced. A barrier applies unsynced entries, so the state can stay ahead.

**Suggested fix, untested.** When a compaction is due, clone the state, and compact once Raft has handed over that index.

**Test.** `TestSlowMemberThatServesAHotKeyCompactsItsLog` is an expected failure.
