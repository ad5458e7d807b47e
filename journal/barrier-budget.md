# A budget for barriers

## Problem

On 32 nodes, barriers were 4.2 to 6 datagrams a read, which is half of all packets, and they stayed at 3.5 while a retry storm shed most reads. On 256 nodes the median read had risen to 17 ms.
The interval was in proportion to a slot's readers, up to 50. So the slots that could least share a barrier ran the most, and shedding reads shortened the interval.

## The limit

Without a clock, a read needs a request and a reply for each member of a majority, all after its arrival. With N barriers in a slot of 100 ms, the median wait is at least 50/N ms, however they are spaced.
On 256 nodes a median of 10 ms needs over 8 barriers of 32 datagrams for 188 reads, where there were 4 to 5. **So the median and the packets cannot both meet their targets,** unless a barrier becomes cheaper:

| Not built | Why |
|---|---|
| A request passes along a chain of members | It halves the datagrams, but the latency adds up the delays of the chain, which is what [a prober](bug-probing-by-delay.md) measures. At the full size, a chain of 7 takes 35 ms (calculated). |
| A slot's later barriers ask one spare, among the members that answered the last | It saves an eighth. An attacker who changes its set within a slot gets a test with even odds. |
| One round serves the readers of all members | It takes two and a half rounds: to collect, to ask and to distribute. |
| Small or hierarchical read quorums | Whoever finds 8 nodes stalls the shard ([the read path](read-path.md#roofline)). |
| The coordinator starts the barrier | The wait for the next round is the same. |

## Method

`TestMeasureSlowHosts` ran with the groups and the load of 32 nodes, no writes, a warm-up of 15 s, and 4 nodes on each link. The links then pause for 14% of the time and get a packet rate, and a tenth of the nodes are blocked.
The variants were patches with settings. Figures are the missed reads of about 23,000 on each seed, at a rate of packets a second for each node.

## Options

| Interval | Barrier datagrams a read | At 1,200 | At 1,100 |
|---|---|---|---|
| Before | 2.9 to 3.6 | 999 to 4,683 at 1,300 | 7,376 to 8,048 at 1,150 |
| In proportion to the round trip, up to 105 ms | 1.3 to 1.5 | 3,955; 0; 0; 1,249 | 7,443; 4,776; 6,081; 4,360 |
| The same up to 55 ms | 1.9 | 2,548; 0; 2,875; 0 | 8,296; 5,430; 5,743; 6,432 |
| Always 52 ms | 1.8 to 1.9 | 0 | 5,303; 2,488; 0; 0 |
| Always 105 ms | 1.0 | 0 | 0 |
| **Chosen:** a budget, unless a slot's readers are few or the network is fast | 1.5 to 1.6 | 0 | 0 |

**Wrong guess: that the interval should follow the round trip.** It sheds the packets at once, but the median then steps from 18 to 50 ms, past the clients' hedge delay. They hedged 40% of the reads and dialled for 30%, which started the storm.
A steady interval is one that the clients have learned. For the same reason the round trip is averaged over 16 barriers.

On three further seeds, before and after:

| Rate | Before | After |
|---|---|---|
| 1,300 | 874; 1,059; 8 | 0; 0; 0 |
| 1,100 | 7,333; 6,602; 3,657 | 0; 1,133; 1,674 |
| 950 | 10,687; 10,339; 9,505 | 8,894; 7,871; 8,170 |
| 1,500, for one shard of 256 nodes with writes | 6,050; 14,347; 2,998 | 3,355; 8,905; 6,262 |

So a small cluster needs about 15% less of its links. In the storms that remain, the clients' packets are the larger part. Three valid runs of the real storm without writes, and one with them, missed no read, at medians of 109 to 123 ms. They also had the other changes against the storm.

## The rule

A slot has one barrier for each 24 readers, and at most 128 requests. A whole number of intervals ends just after the slot. These limits apply:

- The interval is at least 5 round trips, up to 33 ms. So a large cluster spends the extra barriers only while its round trips are short.
- It is at most a third of a round trip for each independent reader, so a few sequential clients do not wait for nothing. With a whole round trip, the median at a distant site exceeded its limit on 2 of 4 seeds, while members had yet to measure their peers.
  The figures here are for half a round trip, with which 0.9% of the reads of `TestRollingRestartCostsNoTimeout` took over 20 ms. With a third, 0.08% do.
- A relay's batch counts twice. Otherwise the interval exceeded that of the batches, and cached ranges answered 57% of a hot shard's reads instead of 86%.
- A member's first slot extrapolates its rate. Without that, it took the interval of a slot with few readers, and the p99 of the model of 4,096 nodes was 115 ms instead of 93.

The rule for queues stays. Without it, and with intervals of up to 55 ms, a storm at 1,100 had 2.3 barrier datagrams a read instead of 1.9.

## Other changes, each alone

| Change | Without | With | Verdict |
|---|---|---|---|
| A member caches the values that an offload removes from its state | 7.98 datagrams a read in the model of 4,096 nodes; 0.39 to 0.41 fetches on 256 real ones | 7.82; 0.35 to 0.37 | Kept |
| Barriers that have hedged share their requests and replies | 0.14 repeated requests a read in a storm | 0.12 | Removed |
| A hedge adds spares only if half of a majority had answered | 1.41 barrier datagrams on paused links | 1.41 | Removed |

The last two are in the commit "Share the repeated requests of late barriers".

## Real processes

`insider.yaml` on 256 nodes with an epoch of 30 s and an attack of 20 s, alternately on an idle machine. The first run of the new code exceeded the benchmark's time limit after its final read, and has no report. The others were valid, with no miss.

| | Before | After |
|---|---|---|
| Median read | 18.9; 17.4; 17.7 ms | 11.5; 11.6 ms |
| Barrier datagrams a read, before the attack | 0.76; 0.82; 0.76 | 1.29; 1.34 |
| The same, during it | 0.71; 0.73; 0.67 | 1.01; 0.91 |
| Packets a read, during it | 15.6; 14.2; 13.6 | 15.2; 14.9 |
| CPU a read | 919; 876; 835 µs | 885; 850 µs |
| Warm p99.9 in the worst 5 s | 557; 236; 227 ms | 226; 479 ms |
| A3 | 2.53; 2.41; 2.46 | 2.37; 2.11 |

The short epoch adds rotations and cold caches, so the packets are above those of other tables. [The targets are missed](bug-reads-miss-latency-targets.md).

## Costs

- 256 nodes with short round trips send 0.25 to 0.5 more datagrams a read. `maxSlotRequestCount` is that trade: 64 would give the earlier count and median (calculated).
- A small cluster on a slow network reads more slowly. On 32 nodes with paused links and an ample rate, the median is 70 to 80 ms instead of 18 in variants near the chosen one. With a round trip under 0.8 ms it stays as it was (calculated).
- With the round trips of the full size, the model of 4,096 nodes has a median of 45 ms instead of 43, and 1.44 barrier datagrams instead of 1.46. So this gains nothing there.

## Safety

Only the start of a barrier moved. A reader still joins only a barrier that has not started, and the members that it asks and the rule that releases it are the same. The clock affects only the cost.
A cached value is stored under its reference after a check of its digest, and objects are immutable.

The spares are unchanged, and an idle shard keeps its interval. These are the members that a prober had found after 60 s, on five seeds. The majority is 14.

| Attacker | Before | After |
|---|---|---|
| `bayesian`, 100 ms | 7–13 | 7–10 |
| The same with a delay of 3 ms | 14–20 | 9–15 |
| `within-slot`, 25 ms | 15–17 | 15–18 |

`TestProbingByDelayStaysBelowAMajority` no longer showed its bug on its one seed, and now tries up to twelve.
