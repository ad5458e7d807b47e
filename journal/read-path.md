# A quarter of the wait for a read

A barrier every 36 ms set the median of 23 ms, and the hedge delay of 65 ms set the tail.

## Roofline

Without a clock, a read must hear, after it starts, from a set of nodes that every write reaches. Whoever blocks that whole set stalls the
writes. So the stall odds need 8 nodes, and resistance to probing needs the majority of 14. Only sharing lowers the cost: a barrier of 16 requests
every T seconds costs 16/(rT) requests a read, for r reads a second in the shard. That is 4.5 with 16 shards at 6 ms, and 1.4 with 5.

| Not built | Why |
|---|---|
| 8 fixed witnesses, of which a write needs one | Halves the requests. But an attacker must find only 8 nodes, and each blocked one shows in the latency. |
| Barriers along chains of members | Wakes the same nodes. |
| One set of witnesses for many shards | Shares barriers without larger states, but every write needs a second quorum. It is the next design to try. |
| At most one group for each node | Even load. But an insider knows the free half of the nodes, which raises the odds of a stall to about 5e-4 (estimated). |

## Real processes

`insider.yaml` with an attack of 25 s, on a quiet 32-core machine. Single runs, all valid, with no miss.

| | Median | Warm p99.9, worst 5 s | CPU a read | Peer requests a read | A3 |
|---|---|---|---|---|---|
| Before (`d947f10`) | 23.3 ms | 177 ms | 865 µs | 2.32 | 2.43 |
| **Chosen** (`86da4c0`): 5 shards, 6 ms | 6.5 ms | 92 ms | 835 µs | 2.99 | 2.59 |
| The same at 12 ms | 10.2 ms | 95 ms | 701 µs | 2.33 | 3.28 |

**The CPU target is missed.** The last two rows put a barrier request near 200 µs, and all barriers near 280 µs. The rest is above 490 µs by itself.
At 64 saturated nodes, reads for each CPU-second rose from 3,940 to 4,889, against a target of 12,000. Neither was profiled.

## Each change alone

`go test ./internal/sim -v -run MeasureReads -reads.nodes 256 -reads.stored 10000 -reads.seconds 25`, one seed each, without the client's round trip.

| Change | Without | With |
|---|---|---|
| Ask the least loaded members (4 shards) | A3 4.2 | 3.2 |
| Three slots for each member in a cycle, instead of independent draws (4 shards) | A3 4.0 | 3.2; 2.9 with one slot |
| 5 shards instead of 4, with 10% blocked | A3 3.2, 2.5 read requests | 2.4 to 2.6, 2.8 |
| Hedge after 30 ms, with 10% blocked | p99.9 141 ms | 98 ms |
| Fetch during the barrier, at 80 ms | Median 211 ms | 200 ms |
| Keep distance out of the congestion rule, at 80 ms | Median 200 ms | 178 ms |
| Sample the round trip on every node, and cap the interval at 20 ms, at 80 ms | 178 ms, 277 refusals | 172 ms, none |

The first row's "without" is a first version whose load reports were noise: it took a spare's late reply for silence.

Relays used to serve a region each, so one saw about 2 reads of a key in a batch. A hot key now has a few relays for the whole cluster.
With all changes, A3 with 7 keys at 256 nodes fell from 4.4 to 1.7, and with 16 keys at 1,024 nodes from 5.3 to 2.0.

From 1,024 nodes on there is a shard for each 32. With 200 million keys, 64 shards would have states of 16 MB, and 128 have 9 MB.
One simulated window of 10 s at 4,096 nodes, from the onset of a 10% block, had A3 2.4, a median of 12.5 ms, p99.9 of 130 ms and no error. It used Zipf 0.99
over 200 million keys and round trips of 2 ms, but began empty, so it had almost no fetches.

## A paused leader

The longest read rose from 85 to 176 ms between `492baad` and `4df29f3`. In that range the client began to postpone the hedge of an attempt whose
handshake had just completed (`5c1c7d3`), and the kernel of a paused process still completes handshakes. That is from reading the code, not from a bisection.
That rule is gone, and p99.9 is 53 ms, but the longest read now takes 465 ms, with or without the changes above. The cause is not established. In the simulator the
other two nodes answer within 17 ms, on 16 seeds. The client's third round starts at 450 ms, and a write on one of the two survivors waits for an election.
