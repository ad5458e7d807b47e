# Attack runs on 256 nodes miss reads for causes that are not established

**Open. Found by** the [release runs](runs-of-a136937.md) (KB80, KB81), and by these runs on one 32-core machine. No test reproduces them. None gave a wrong answer.

| Run | Missed reads | Circumstances |
|---|---|---|
| `hot-shard`, seed 74, `53dbfa5`, valid | 1, of a relocated key | 13 s into the attack, a quarter of the reads of 0.6 s took 1.2 to 1.4 s. Peer hedges rose from 1,200 to 17,000 a second, and a rotation was counted in the next second. A third of the machine was idle. |
| `hot-shard`, seed 61, `744e0c8`, invalid | 71,845 | Under 10% of the machine was idle for the attack's first 20 s. It then recovered under attack. |
| `probing`, seed 71, `53dbfa5`, invalid | 133 | All were a minute before the attack, with a host steal of 23 to 35%. |
| `probing`, seed 77, `53dbfa5`, invalid | 47,228 | Those of A1 were all in the attack's first 12 s, with a host steal of up to 40%. |
| `hot-shard`, seed 81, `cf50990`, failed, with a generator lag of 202 ms | 61,179, and 319 writes | No processor was idle during the attack. 15 to 25% of their time waited for the one disk, and the host took 3 to 5%. Two repetitions were valid, and missed none. |
| `hot-shard`, seed 81, `cc7fc4f`, invalid | 6,505 | It ran between the first two of those, with 0 to 12% idle. One pair of runs does not show whether [the shared syncs](bug-replica-syncs-fill-member-link.md) worsen a collapse. |

Seed 77 resembles KB80, which missed 6,619 reads within 12 s beside other work, and is probably [an overload](bug-overload-collapse.md). The first suggests that a hot shard stalls at some rotations.
[The other runs of format 6](cost-of-formats.md#format-6-under-attack) missed no read.
At `f5f1d7e`, `insider` with seed 41 and `probing` with seed 23 missed none either, with an A3 of 2.42 and 3.54.

The valid runs of format 5, at `53dbfa5`:

| Scenario, seed | Missed reads | Median | Warm p99.9 | A3 | CPU of all nodes for each read |
|---|---|---|---|---|---|
| `insider`, 76 | 0 of 1,987,681 | 6.1 ms | 220 ms | 2.62 | 1,099 µs |
| `probing`, 72 | 0 of 2,598,530 | 8.1 ms | 340 ms | 3.48 | 1,247 µs |
| `probing`, 73 | 0 of 2,633,537 | 7.8 ms | 377 ms | 3.43 | 1,236 µs |
| `flood`, 75 | 0 of 1,171,286 | 6.3 ms | 236 ms | 2.12 | 1,406 µs |
| `hot-shard`, 74 | 1 of 1,152,852 | 7.3 ms | 1,360 ms | 2.63 | 864 µs |

## The stall in the simulator

With 256 nodes, 10% blocked, rolling crashes and epochs of 4 s, four seeds with syncs of up to 20 or 100 ms showed no stall. With syncs of up to 400 ms, the hot shard stalled for up to 1.5 s around rotations
and elections, with over 20,000 hedges a second. No read missed. The real run's cause is thus probably a slow disk, but that is not shown. Traces gave three mechanisms:

1. A replica's barrier waits for the writes of all keys, so one slow commit delays the whole batch.
2. The writes that waited for a new leader arrive together. Above 128 entries, every key waits for them.
3. Each replica then fetches those entries from the slot's member, and forwards its reads while it is behind.

| Change | The hot shard's p99 with slow syncs |
|---|---|
| None, three runs | 305 to 447 ms |
| A sync's reply lists the undecided keys, and the relay forwards only those. Not adopted: it changes the barrier, and the stalls remained. | 317 and 327 ms |
| [Two members share the syncs](bug-replica-syncs-fill-member-link.md) | 256 and 307 ms, which two seeds do not distinguish from no change |
