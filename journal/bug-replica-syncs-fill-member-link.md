# The syncs of read replicas fill one member's link

**Fixed. Found by** a trace of [a hot shard in a large cluster](bug-hot-shard-outgrows-its-group.md), in the simulator.

**Symptom.** With 2,048 nodes, groups of 17 and a small state, a hot shard missed every read from 2 s after the onset: 124,611 in 3 s. The other shards missed 35.

**Causes.**

1. Every replica fetches every entry, and all synced with the one member of the slot. At 4,096 nodes and the design rate of writes, that is 22 MB/s (calculated) on a link of 12.5 MB/s.
   The syncs timed out, so the relays forwarded every read.
2. A member of a wide slot compared its own share of the reads with the threshold of the whole shard. Its replies then called the shard not hot, and coordinators left the relays.

**Fix.** From 256 nodes on, several members share each slot of syncs: 2, then 4 at 1,024 nodes and 8 at 4,096. A member multiplies the reads that it counts by the slot's width.
One key still counts for at most the rate of a hot key. The barrier is unchanged. With a small state, 4,096 nodes then missed 1 read of 1.2 million in the first 4 s, instead of 38%.

**Cost.** Each of those members runs its own barriers. A member of a hot shard receives about 120 barrier requests a second instead of 70 at 256 nodes, and about 550 at 4,096.

**Tests.** `TestHeavilyWrittenHotShardMissesNoRead` and `TestMemberOfWideSlotEstimatesShardDemand`. [Read replicas no longer exist](hot-shard-relays.md).
