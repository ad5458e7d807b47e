# Isolation from a lost shard

## Problem

`control.yaml` with seed 7340981 disables 2 of 5 shards, which get half of the 9,400 reads a second. A10 was 97.7%, in an invalid run.
The history, the errors of the missed reads, and the generator's counters for each 0.5 s showed two causes.

1. Breakers opened at the first timeout, after 1.5 s. Until then each read of a lost shard held up to 16 connections. The generator's 20,000 descriptors
   were in use within 1.1 s, and from 1.1 to 1.6 s it could send only 1,108 of 42,448 attempts.
2. Those reads kept every app's retry budget empty, so one refusal of a healthy read was a miss. On a congested machine, 15 to 45% of the later warm reads
   missed at exactly 2 s, and nearly no cold ones. [Hedge storms](hedge-storms.md) has the client's remedy: a reserve of retries, and a free attempt within the deadline.

## Options

- **Chosen:** a breaker also opens once a read has waited for 400 ms plus two hedge delays, 8 more have started since, and none was answered.
- A shorter timeout alone would let one read of a blocked key fail its shard's other keys on a quiet node. A count alone would refuse a batch.
- A client could stop after three nodes report a lost shard. But nodes that are cut off from their peers report the same, which would cost A1 misses. It was not tried.

## Results

Each row is one run of 256 nodes with the new client, on a shared machine, with the data in memory. The lost shards differ between runs, and get 43 to 49% of the reads.

| Attack | Breaker | Attempts that the descriptor limit prevented | Misses of healthy reads |
|---|---|---|---|
| 15 s | At the timeout | 23,727 | 0 of 86,040 |
| 15 s | Early | 0 | 0 of 77,496 |
| 120 s, the whole scenario | Early | 3,644 | 2 of 640,571 |

So the client's remedy alone meets A10, and the early breaker reduces the connections at the onset. Three more runs with the new client and the early breaker had
far more misses, while other work saturated the processors or stalled the disk. Two of them had collapsed before the attack.

The generator now parses each response once. That halved its allocations, from about 6.5 to 3.5 KB a read, but its processor time is within the noise of the old 260 µs.
About a quarter of it is system calls, and another quarter Go's scheduler.
