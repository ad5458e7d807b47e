# The onset of a hot shard exceeds the load ratio at one member

**Open. Found by** a new seed of the hot shard at 4,096 simulated nodes. A3 was 4.65, and no read missed.

**Cause.** The first read of each coordinator goes to the member of the current slot, before any report can reach it. That member got about 4,700 single reads, which is 1.6 of its ratio over 10 s.
The rest is a member's usual part of the relays' batches. Two other seeds and attacks had 3.33 and 3.63, probably because their first reads fell into two slots.

**Wrong guess: that [the discount of overlapping reads](retry-storm.md#what-amplified) caused it.** A constant discount gave 4.75, and one that follows the latency 4.65.
Without any, the ratio after 5 s was 5.55, against 5.20 and 5.44. That run was not finished.

**Options.** Two members for each slot would halve that wave, and double the barriers of every shard. Relays that name fewer keys would lower the rest. Neither was tried.

**Test.** `TestHotShardWithAFullState/absent` with `-hot.nodes 4096 -reads.seed 301` expects A3 to fail. It takes 13 minutes and 23 GB.
