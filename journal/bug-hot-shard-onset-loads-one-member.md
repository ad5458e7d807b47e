# The onset of a hot shard exceeds the load ratio at one member

**Reduced, and still open. Found by** a new seed of the hot shard at 4,096 simulated nodes. A3 was 4.65, and no read missed.

**Cause.** The first read of each coordinator goes to the member of the current slot, before any report can reach it. That is about 5,500 reads, or 2.0 of its ratio over 10 s.
The same member then took the first batches of the relays, which named their keys because they had no ranges yet: 8,652 keys in the first second.

The first seed no longer showed the bug at `e1b54227` (3.60). The test attacked the most-read shard, whose coordinators mostly use relays before the attack. `-hot.cold` attacks another one, from the start of a slot.

**Changes.** [Relays name fewer keys](range-spans.md). A relay also gives the member that has redirected its own read a third of its slots for 10 s.

| 4,096 nodes, seed 302, `-hot.cold` | A3 | That member's single reads; named keys | Attack's median; p99.9 |
|---|---|---|---|
| `e1b54227` | 6.48 | About 5,900; 9,500 | 50; 431 ms |
| With both changes | 3.87 | 5,641; 2,026 | 48; 382 ms |

**The next seed, 303, had 5.13,** and no miss. Its busiest member took few first reads, but 8,527 named keys in the first 4 s and 823 in the other six.
The member of the first slot also got 4,051 keys in the first second, because it keeps a third of its slots.

| Option, not tried | Cost |
|---|---|
| A batch with many named keys goes to any member, and not only to the 8 of its slot | Every member runs barriers while keys are named, which a moving flood can prolong. |
| A coordinator without split keys holds its reads until its first relay has answered | It needs to know that the shard is hot, and not merely slow. |
| Two members for each slot | It halves the first reads, and doubles the barriers of every shard. |

**Wrong guess: that [the discount of overlapping reads](retry-storm.md#what-amplified) caused it.** A constant discount gave 4.75, and one that follows the latency 4.65.

**Tests.** `TestMemberThatRedirectedReadsTakesFewerBatches`. The table is `TestHotShardWithAFullState/absent` with `-hot.nodes 4096 -hot.cold -hot.epoch 60s -reads.seed 302`, which takes 15 minutes and 22 GB. Seed 303 expects A3 to fail.
