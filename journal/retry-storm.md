# Nodes that stay stable when everything is slow

## The problem

4,096 real nodes [collapsed](full-scale.md#the-full-size-at-9634a063-failed-and-invalid) on virtual machines that stalled, and whose packets all passed one thread. Their datagrams rose by half, and stayed so.
512 and 1,024 nodes had no storm. The aim was that a slow node sends no more packets than a healthy one, and refuses no read that it would answer in time.

## Method

The simulator got hosts. The nodes of one share a packet queue for both directions, which drops what would wait over 500 ms, and they pause together: a third of the hosts for 30% of the time, and the others for 10%.
Apps with the clients' policy send their reads through those queues, connections and the listener's limit. The shards have the groups and the load of `full-scale.yaml`.

    go test ./internal/sim -v -run MeasureSlowHosts -hosts.nodes 128 -hosts.packet-rate 1800

Rates are packets a second for each node, of which a healthy one needs about 650. All figures are single runs. Near the limit a run is chaotic, so only large differences count.
The clients changed meanwhile, so each table compares only its own rows. Unless stated, they have the clients of the collapsed run.

The old code was stable at 2,200, and collapsed at 1,800 for good. **It needed no full queue:** with a rate of 4,000, and all hosts paused for 40% of the time, 4 to 16% of the reads missed.
With 2,048 nodes at 2,200, it had a median of 79 ms and a p99 of 404 ms before the attack. The real run had 85 and 450.

## What amplified

| For each offered read, at 128 nodes | Stable, at 2,200 | Storm, at 1,800 |
|---|---|---|
| Reads that a coordinator admitted | About 1.1 | 0.1 to 0.5 |
| Datagrams | 9.0 to 10.1 | 10.4 to 21.2 |
| Of those, barriers | 1.9 to 2.2 | 3.5 to 9.9 |
| Pings and overload surveys | 0.2 to 0.4 | 1.0 to 2.5 |
| Clients' retries; new connections | 0.02; 0.05 | 3.1; 2.2 at the onset |

So refusing reads did not lower the load. Barriers cost by the time and not by the read, and every timeout added traffic.

1. **The common queue delay was nearly a minimum.** It keeps the least of the samples that were sent close together, and a slow reply arrives after the fast ones. With a third of the hosts slow it stayed low,
   so no client's hedge was declined, and rounds stayed short and became wider.
2. **Barriers** asked every missing member again in each round. Queues also spread the readers of a slot over half a second, and 4 in 10 barriers had at most three.
3. **The read limit** admitted what a node answers in 208 ms. At a latency of 450 ms that is 12 of 37 reads a second (calculated), and the others came back as retries.
4. **Relays, only from 2,048 nodes on.** There a coordinator's share of the reads that may wait for one shard is 1, and a single read is a concentrated share. So each read that overlapped with another of its shard took a relay,
   and the slower the cluster, the more did: 7% at a median of 79 ms.
5. **Distance probes, mostly in large clusters.** Each slow first sample of a peer started pings, 1.1 datagrams a read at 2,048 nodes. 29% of the reads came through a node that believed in a distant peer.

The last two explain why smaller real clusters had no storm. `c3d337a` had no such relays, and no wider rounds.

## Each change

2,048 nodes at 2,200, each row on top of the last:

| Change | Packets a second, before the attack | Median | p99 at the block's onset |
|---|---|---|---|
| None | 1,108 | 79 ms | 575 ms |
| Two overlapping reads are no evidence of a hot shard | 964 | 64 ms | 507 ms |
| Hedges follow the mean queue delay, one at a time; the read limit below; fewer probes and wait notices | 794 | 53 ms | 853 ms |

**The price is that last column.** A declined hedge of a read at a blocked node is repeated only after 800 ms.

128 nodes at 1,700, with hedges by the mean, the new limit, and clients that make up for no omitted hedge. Reads double for 5 s, beside the block. These are the misses of about 23,000 reads afterwards:

| Added | 5 to 10 s later | 10 to 15 s later |
|---|---|---|
| Nothing | 13,201 | 15,669 |
| Only fewer probes and wait notices | 10,572 | 15,879 |
| Only a longer loss timeout | 13,640 | 16,983 |
| Only that a barrier repeats no request for 500 ms | 7,518 | 33 |
| All three | 6,570 | 151 |
| **Chosen:** those, and a first reader waits for the queue delay, up to 250 ms | 3,658 | 2 |
| Those, and a hedge delay of 1.3 times the upper quartile of the answers | 3,115 | 0 |
| Those, and slots of 300 ms in a congestion | 1,887 | 0 |

The last two were left out. The quartile needs one more estimator, and its slower fetches collapsed another case. Longer slots need nodes to agree, and show a prober more.
In the code, the repeats, notices, loss timeouts and breakers all use one allowance: 8 times the mean queue delay, up to 600 ms. Probes have a budget, which alone lowers them from 31 to 10 a second.

**Hedge early at the leaves, and late at the top.** A fetch's hedge costs 2 datagrams, and a read's about 7. With hosts paused for 40% of the time, and suspicion off as it nearly is at 4,096 nodes, these reads of 47,000 missed in the block:

| A fetch waits; a read waits | Misses |
|---|---|
| Both 8 times the delay, up to 400 ms, with wider rounds | 12,080 |
| The same with one attempt a round | 3,581 |
| Twice the delay; up to 400 ms | 2 |
| The same, and coordinators avoid the members that they suspect | 0 |
| **Chosen:** twice the delay; up to 600 ms, which sends 6% fewer packets | 2 |

Members could tell coordinators which fellow members are silent. That was not built, because the fourth row changed neither the median nor the tail.

## The read limit

A target of 700 ms refuses no steady load with a latency of 500 ms. It replaced the provisional limit, its shard check, and the second target for a confirmed overload.

**Wrong guess: that one target would do.** Under a lasting excess every admitted read takes the target, so clients repeat most. The target now falls by 600 ms times the share of refused reads, to 300 ms.
These runs have the new clients.

| Fall, and least target | Misses in 10 s of a flood at 2,000 | Misses in 20 s from a twofold surge, on very slow hosts with an ample rate |
|---|---|---|
| None | 10,342 | 14,655 |
| **600 ms; 300 ms** | 0 | 19,698 |
| 1,200 ms; 400 ms | 0 | 13,275 |
| 1,200 ms; 300 ms | 0 | 27,103 |
| 1,200 ms; 200 ms | 86 | 27,625 |

Queues that drop at 100 ms never reach such a latency by waiting, and the hedging model predicts a loss there. With the real code, a flood and two seeds each at 1,600 and 1,800,
the chosen limit missed 41, 57, 31 and 14 thousand reads, and one of 200 ms 55, 67, 27 and 25 thousand. All of those runs collapsed.

### Saturated processors

64 real nodes on 2 cores got 7,680 reads a second for 15 s, four runs at a time on an idle machine. These are the missed reads, of about 120,000:

| Code | Misses |
|---|---|
| Before, with the old clients; invalid for the generator's lag | 71,796; 79,970; 82,830; 82,962 |
| Chosen; the last is invalid | 54,119; 61,163; 64,702 |
| With a constant target of 700 ms | 56,572 |
| With one of 200 ms | 60,147; 67,186 |
| With a fall of 1,200 ms, to 200 ms | 48,115; 54,756 |

The target hardly matters there. The first 5 s are the worst in every run. `overload.yaml` measured a capacity of 3,920 to 4,158 reads a second with the constant target, against 1,878 to 3,207 before.
Its burst is twice that, and A9 was 8 to 28%, against 92 to 148% of the lower capacity. Those four runs were invalid, with 10% of steal.

## Result

`slow-reads` of `TestBlockOnSlowMachinesCausesNoRetryStorm` pauses all hosts for 35% of the time. On three seeds, with the old clients:

| | Healthy | Slow | Slow and blocked | Missed reads of 35,000 |
|---|---|---|---|---|
| Before | 608 to 651 packets a second | 1,466 to 1,600 | 1,008 to 1,130 | 270 to 1,282 |
| After | 615 to 644 | 846 to 928 | 775 to 816 | 0 |

Healthy hosts pay little. In `TestMeasureDatagrams` at 256 nodes, on two seeds, the p99.9 at the block's onset was 227 and 247 ms before, and 238 and 269 ms after.

**The aim of no more packets is missed,** by a quarter, and by half in the first seconds. About a quarter of the added datagrams are offloads and page fetches that the healthy phase precedes. The rest are hedges and pings.
[A network that is half full](bug-retry-storm-on-slow-machines.md#open) still collapses.
