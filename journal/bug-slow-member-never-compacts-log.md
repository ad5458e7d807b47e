# A slow member that served a hot key did not compact its log

**Found by** a code review, and confirmed in the simulator.

**Symptom.** One follower's syncs took 50 ms. The shard had 500 writes/s, half of them to one key, which was read through that follower 500 times a second.
With a compaction threshold of 256 KiB, its log had 2.5 MB after 20 s, and the other logs 0.13 MB. The log thus escaped its share of `memory_limit` until the group rotated. Uniform keys or a slow leader did not cause it.

**Cause.** `group.applyCommitted` compacted only if the state was exactly at the index that Raft has handed over, which is synced. A barrier applies unsynced entries, so the state can stay ahead.

**Fix.** When a compaction is due, the log clones the state, and compacts once Raft has handed over that index. A snapshot from the leader discards the clone.

**Cost.** The clone takes constant time, and keeps the replaced parts of the state for one sync.

**Test.** `TestSlowMemberThatServesAHotKeyCompactsItsLog`.
