# The packets of a read at 4,096 nodes

## The problem

In [the run at `9634a063`](full-scale.md#the-full-size-at-9634a063-failed-and-invalid), a read cost 39 packets and 2,718 µs before any attack, against 27 packets at 1,024 nodes and 12.7 at 256.
The machines' packet rate was the bottleneck, so that cost was the margin against the collapse. Nothing counted the packets by kind. The transport now does, and the harness reports it.
A datagram is two packets, so 19.5 datagrams had to be explained.

## The budget

Simulated figures are single runs, which differ by about 0.2 datagrams a read. "The model" is this command, with [8 shards of the full size](datagrams.md#method):

    go test ./internal/sim -v -run MeasureDatagrams -cost.nodes 256 -cost.modelled-nodes 4096 -cost.keys 200000000 -cost.round-trip 2ms

| Datagrams a read, before the changes | On a fast network | Source |
|---|---|---|
| The read and its reply | 2.4 | The model, and a second datagram for the third of the values above 1,390 bytes |
| Lookups, values and pages | 2.3 | The same |
| Barriers | 1.3 to 1.6 | The model, and `TestScale` at 4,096 nodes |
| Appends, proposals and their replies | 1.5 | Both |
| Rotation | 1.5 | Calculated for states of 3.5 MB. It is 3 once `recent` has reached its budget. |
| Copies of value offloads | 0.7 | Calculated: 3,000 values a second, on 16 holders that share no datagram |
| Copies of relocations | 1.0 | Calculated: 3,850 values a second |
| Deletions after relocations | 0.7 | Simulated for each page at 4,096 nodes |
| Gossip, leases, heartbeats and copy sequences | 0.3 | `TestScale` |
| Total | 12 | |
| Handshakes, with 2% of the nodes restarting | 0.9 more | Calculated from the run's 0.16 returned datagrams a read |

Flushes add about 1 once `recent` is full, which takes longer than a run. So a third of the real cost was not in the budget. Two properties of the real machines can explain it in the model:

| The model, with | Datagrams | Of those, barriers | Pings | Median read |
|---|---|---|---|---|
| Round trips of 1 to 3 ms | 7.7 | 1.3 | 0.1 | 27 ms |
| Round trips of 1 to 33 ms (`-cost.jitter 30ms`) | 11.3 | 3.5 | 1.5 | 61 ms |
| Round trips of 15 to 45 ms (`-cost.round-trip 30ms`) | 20.1 | 11.8 | 2.1 | 82 ms |
| Clocks within ±30 ms (`-cost.clock-error 30ms`) | 8.3 | 1.9 | 0.1 | 26 ms |
| Clocks within ±100 ms | 9.7 | 3.3 | 0.1 | 25 ms |

A barrier costs 44 to 60 datagrams, and is cheap only while all coordinators choose the same member. Each coordinator that chooses another pays for a whole barrier.

## Each change alone

| Change | Measure | Without | With |
|---|---|---|---|
| **[Sites differ by more than the jitter](distance.md#jitter)** | Datagrams a read at 15 to 45 ms | 20.1 | 10.5 |
| | The same at 1 to 33 ms | 11.3 | 9.8 |
| **Only another site refills the budget of pings** | The same two, on top of that row and of that budget | 10.8; 9.9 | 9.4; 8.6 |
| **Slots follow the median clock** | Datagrams of barriers a read at ±30 and ±100 ms | 1.9; 3.3 | 1.6; 2.0 |
| **A returned datagram carries an offer** | Datagrams and round trips that a restarted peer adds | 4 and 2 | 2 and 1 |
| **A hello is repeated once, after 250 ms** | Hellos for one message to a silent peer, and for each later one | 5 and 3 | 2 and 1 |
| **The leader collects the deletions of relocations** | Notices for a page of 113 values at 4,096 nodes. Each has a reply. | 1,481 | 223 |
| **Puts are spread over 250 ms** | Most puts of one node in 10 ms | 1,431 | 80 |
| **Copies of relocations wait for a shared sync** | Copies that start a sync at once | All | None |
| **An intact table is read once, in pieces of 256 KiB** | `BenchmarkCheckTable` on a busy machine, MB/s | 214; 491; 301 | 2,137; 1,946; 587 |

The three rows on relocation are from `go test ./internal/sim -v -run PeriodicRelocationOfALarge -relocation-cost.nodes 4096 -relocation-cost.duration 200s`. The deletions are 0.57 datagrams a read (calculated).
They apply above 512 nodes, and only while a shard needs at most two of its four relocation jobs, so a short period or an urgent relocation is no slower.

### Slots

A node used its wall clock unless that was 0.5 s from the cluster time, and a slot lasts 100 ms. Each reading of a measurement bounds the peer's clock to within half of its round trip.
The node now moves its slots into the interval between the medians of those bounds. So a correct clock is never moved, whatever the queues do, and no message was added.
The median of 19 readings is itself inexact: with clocks within ±400 ms, barriers still take 4.3 datagrams.

### Sessions

| Option | Verdict |
|---|---|
| **An offer in the returned datagram** | Chosen. The tag of the returned datagram proves the address, as an echo does. [It had been rejected](transport.md#restart-of-a-peer) because it amplifies a spoofed packet. One such offer a second for each peer bounds that, and a peer that gets none sends a hello. |
| The first message in the hello | The receiver cannot act on it before the echo, so it saves neither a datagram nor a round trip. |
| Resumption from a key on the disk | An insider's copy of that disk would let them speak as any peer, without receiving anywhere. |
| A starting node greets every peer | 3 datagrams a pair instead of 2, in a burst of 12,000 for each node: 250,000 on a machine whose 21 nodes restart together. |

What remains is one round trip, two datagrams and about 160 µs on each side, for each pair and restart: 0.45 datagrams and 70 µs a read in `full-scale.yaml` (calculated).

### The cold start

A simulated start of 4,096 nodes costs each about 2,900 datagrams, half of them barriers, and 3,200 more for the first rotation of full states (calculated). That is a few seconds of a machine's packet rate.
But each starting node also verified its tables, and read every block of 4 KiB twice, with a system call each time. At about 3 s for a node's gigabyte, that is 60 s of processor time on a machine of 6 cores,
which a simulation does not show. Rolling crashes paid it 8 times a second, or about 160 µs a read (calculated).

### Memory

The peak of 246 MiB was the runtime's soft limit of 216, and 30 for the harness's program. The collector lets garbage fill that limit once half of it is live: 20 real nodes with two full shards
and five times their writes had up to 91 MiB live, and 206 resident. So the peak says little about the margin. The harness's nodes now log their live heap and its largest allocation sites from 102 MiB on.
Sessions with all peers take 5.4 MB.

## The real counts

`119ea528` has these changes and those against the retry storm. It ran on 4,096 nodes with 50 million keys, and was invalid because 9 generators stalled.
Its hosts took 6% of the time instead of 14 to 18, and its states were smaller, so the whole difference from 19.5 is not due to the changes.

| Datagrams a read | Baseline | Block, with crashes | At 200 million keys (calculated) |
|---|---|---|---|
| The read and its reply | 2.58 | 2.76 | |
| Barriers | 2.27 | 2.42 | |
| Lookups, values and pages | 2.24 | 2.43 | |
| Appends, proposals and their replies | 1.58 | 1.62 | |
| Rotation | 0.81 | 1.03 | 0.7 more |
| Copies and deletions | 0.89 | 1.06 | 0.8 more |
| Hellos, offers and returned datagrams | 0.22 | 0.26 | |
| Pings and their replies | 0.18 | 0.24 | |
| All, with the smaller kinds | 11.07 | 12.25 | About 14 |

A read cost 1,615 and 1,761 µs. Every machine was ready after at most 19.4 s, and the median one after 12.3, with a quarter of the data. No live heap reached 102 MiB, and the peak was 219 MiB resident.

Barriers are the only row well above the budget: 5.2 in each slot, of 26 requests each, against 3 of 22. Late readers and hedges probably start the others, and a member that has hedged once [asks more spares](probing.md).
Appends are one datagram of each value for each member, and rotation is the size of the state, so neither falls without [another design](maintenance-bytes.md#what-would-meet-the-gate).

The one profiled node spent 13% of its time on distances, because some peer always seems to have one, and each read then looked up those of 37 members. A table by node ID took
`BenchmarkMoveNearFirst` from 5.3 to 6.2 µs down to 0.6 to 0.7, and `BenchmarkUpdateSummaries` from 1.1 to 0.5 ms.

## Not adopted

| Option | Gain, datagrams a read | Why not |
|---|---|---|
| Fetch a page after 5 lookups, not 3 | 0.10 in the model. The same after 8, and with no fetch of a page 0.05. | The relays of a hot shard fetch every page anyway, and would send its holders two more lookups for each. |
| Fragments of 1,405 bytes, not 1,277 | 0.3 (calculated) | An accept packet or a returned offer would not hold one, and paths with an MTU of 1,450 would split most of them. |
| A page's holder forwards the read to the value's | 0.4 (calculated) | The member could not tell which of the two is blocked. |
| Pause the periodic relocation during a congestion | Up to 1 (calculated) | A cluster whose data has one age has no slack in its period, so the exposure age would exceed it. A rule that computes the slack was not built. |
| Store cold values before their commit, not in the log | 0.6 (calculated) | 16 syncs in each write's latency, and [a coordinator learns too late that a key is hot](fresh-values.md#a-hot-key). |

Wrong guesses: that handshakes explain the cost before the attack, although nearly all pairs had a session by then; and that the 10 ms after which a fragment is requested again cause many duplicates.
With a third of 256 real nodes pausing, such requests were below 0.02 a read.
