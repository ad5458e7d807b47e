# The onset of a hot shard exceeded the load ratio at one member

**Found by** a new seed of the hot shard at 4,096 simulated nodes. A3 was 4.65, and no read missed.

**Cause.** The first read of each coordinator goes to the member of the current slot, before any report can reach it. That is about 5,500 reads, or 2.0 of its ratio over 10 s.
The same member then took the first batches of the relays, which named their keys because they had no ranges yet: 8,652 keys in the first second.

The first seed no longer showed the bug at `e1b54227` (3.60). The test attacked the most-read shard, whose coordinators mostly use relays before the attack. `-hot.cold` attacks another one, from the start of a slot.

**Fix.** [Relays name fewer keys](range-spans.md). A relay also gives the member that has redirected its own read a third of its slots for 10 s.

| 4,096 nodes, seed 302, `-hot.cold` | A3 | That member's single reads; named keys | Attack's median; p99.9 |
|---|---|---|---|
| `e1b54227` | 6.48 | About 5,900; 9,500 | 50; 431 ms |
| With both changes | 3.87 | 5,641; 2,026 | 48; 382 ms |

The margin is thin, because the first reads remain. Two members for each slot would halve them, and double the barriers of every shard. That was not tried.

**Wrong guess: that [the discount of overlapping reads](retry-storm.md#what-amplified) caused it.** A constant discount gave 4.75, and one that follows the latency 4.65.

**Tests.** `TestMemberThatRedirectedReadsTakesFewerBatches`. The table is `TestHotShardWithAFullState/absent` with `-hot.nodes 4096 -hot.cold -hot.epoch 60s -reads.seed 302`, which takes 15 minutes and 22 GB.
