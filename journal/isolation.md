# Isolation from a lost shard

## Problem

`control.yaml` with seed 7340981 disables 2 of 5 shards, which get half of the 9,400 reads a second. A10 was 97.7%, in an invalid run.
The history, the errors of the missed reads, and the generator's counters for each 0.5 s showed two causes.

1. Breakers opened at the first timeout, after 1.5 s. Until then each read of a lost shard held up to 16 connections. The generator's 20,000 descriptors
   were in use after 0.8 s, and from 1.1 to 1.6 s it could send only 1,108 of 42,448 attempts.
2. Those reads kept every app's retry budget empty, so one refusal of a healthy read was a miss. On a congested machine, 15 to 35% of the warm reads
   missed at exactly 2 s, and nearly no cold ones. [Hedge storms](hedge-storms.md) has the client's remedy: a reserve of retries, and a free attempt within the deadline.

## Options

- **Chosen:** a breaker also opens once a read has waited for 400 ms plus two hedge delays, 8 more have started since, and none was answered.
- A shorter timeout alone would let one read of a blocked key fail its shard's other keys on a quiet node. A count alone would refuse a batch.
- A client could stop after three nodes report a lost shard. But nodes that are cut off from their peers report the same, which would cost A1 misses. It was not tried.
