# Fewer datagrams for a read

## The problem

At the normal rate a node wakes for nearly every datagram, and on slow virtual machines each packet costs about 70 µs. A read of
`insider.yaml` needed 16 packets, counted in and out, and 27 in a run of 1,024 real nodes. In that run the slowest read took 1.6 s of its 2 s.
The targets against `c3d337a` at 256 nodes were 11 packets, 0.6 times the CPU time, and a warm p99.9 of 120 ms.

## Method

`TestMeasureDatagrams` has the load and the faults of `insider.yaml`, and counts datagrams by kind. With `-cost.modelled-nodes`, 256 nodes hold 8 shards
with the groups, the rates and the key distribution of a larger cluster. Those states are small, and the simulator has no handshakes, so both are calculated below.

    go test ./internal/sim -v -run MeasureDatagrams -cost.nodes 256
    go test ./internal/sim -v -run MeasureDatagrams -cost.nodes 256 -cost.modelled-nodes 4096 -cost.keys 200000000 -cost.round-trip 2ms

`-cost.slow` pauses a third of the nodes for 30% of the time. Simulated figures are single runs. The datagrams of two runs differ by about 0.2 a read,
and by 0.5 under attack. A datagram is two packets.

| Datagrams a read, before and without an attack | 256 nodes | Model of 4,096 |
|---|---|---|
| Barriers | 2.26 | 3.02 |
| The read and its reply, relays included | 2.10 | 2.07 |
| Values, lookups and pages | 1.49 | 2.05 |
| Appends and their responses | 0.94 | 1.36 |
| Copies of new values and pages | 0.40 | 0.45 |
| Proposals | 0.11 | 0.11 |
| Heartbeats, leases and gossip | about 0.1 | 0.17 |
| Total | 7.47 | 9.26 |
| Rotations of full states (calculated) | | about 3 |
| Handshakes after the restarts of `full-scale.yaml` (calculated) | | about 1 |

Wrong guess: that heartbeats, leases and gossip should share packets and timers. They are 2% of the datagrams, and go to different peers.

## Each change alone

| Change | Measure | Without | With |
|---|---|---|---|
| **A busy member runs 3 or 4 barriers a slot** | Datagrams at 256 nodes | 7.29 | 5.81 to 6.10 |
| | The same in the model of 4,096 | 9.04 | 7.12 to 7.24 |
| | Simulated CPU time, at 256 and at 4,096 | 443; 563 µs | 373; 460 µs |
| | Median read, at 256 and at 4,096 | 9; 18 ms | 20; 28 ms |
| **It starts fetches when reads arrive,** not with the barrier | p99.9 at the block's onset: 256, and two seeds of 4,096 | 811; 827; 810 ms | 229; 336; 447 ms |
| | Median on slow machines | 40 ms | 32 ms |
| | Simulated CPU time at 4,096, without an attack | 460; 468 µs | 491; 500 µs |
| **A minority of slow peers lengthens no round** | p99.9 of an attempt at the onset, on slow machines | 822 ms | 715 ms |
| **Rounds have two attempts after 250 ms, and three after 500 ms** | The same, with the row above | 715 ms | 596 ms |
| | Datagrams then | 9.96 | 10.56 |
| **UDP segmentation offload** | CPU time of `BenchmarkRoundTrip`, 16 KB | 397; 414; 445 µs | 293; 276; 289 µs |
| | The same, 32 messages of 1 KB | 1,004; 1,005; 1,053 µs | 518; 580; 614 µs |
| | The same, one message | 89; 92; 94 µs | 91; 95; 98 µs |
| **The first answer confirms a session** | Datagrams that a first contact adds, if its answer is not immediate | 3 | 2 |

### Barriers

The interval is 1.75 ms for each member that a barrier asks, up to 35 ms. **Its price is the median,** which [the last change](read-path.md) had lowered from 23 to 6 ms. A third of all
datagrams seemed worth more, because packets decide whether a slow cluster meets the deadline at all. Three rules keep other loads from paying it:

- The interval is in proportion to the readers of a slot, up to 50. An idle shard answers at once.
- Readers of one coordinator that wait together count once, so a batch or a single client makes no member busy.
- A member whose majority is distant keeps its own interval.

The first version remembered the readers of the last slot only. A moving block then multiplied the peer requests by 1.78, against the limit of 1.5: a few hedges
between two slots made the member forget that it was busy. Keeping the peak for 10 s gave 1.18, and a longer interval for more spares 1.11.

The load ratio at 256 nodes is 2.5 to 3.1. With a hot shard at 1,024 nodes it was 3.21 before, and 3.00 after.

[Probing](probing.md) gained nothing clear. These are members in the attacker's best set after 60 s, on five seeds, with 1,900 other reads a second:

| Attacker | Before | After |
|---|---|---|
| `bayesian`, 100 ms | 4–8 | 4–10 |
| `within-slot`, 25 ms | 8–15 | 10–15 |

On an idle shard, the fastest attacker's own reads made the member busy, and it fell from 19–24 to 12–16. That is no fix. Through one coordinator for each set, it finds 23 again.

### Partitions

A partition may raise the message rate by a quarter. Its rate stayed the same while the healthy one fell from 427 to 290 a node, so that test failed.
These are the messages of a node in the first 5 s of a one-way partition, each row on top of the last:

| Change | Messages a second |
|---|---|
| None | 483 |
| No refusal to a caller that has given up | 421 |
| Only first attempts are told that they wait for a barrier, and an impaired node widens no round | 355 |
| An impaired node does not search for a newer group | 350 |
| A busy member runs three barriers at once, not six | 337 |

A failed read whose first member is silent, and whose hedges wait for barriers, is therefore logged as `silent_member`.

### Hedges

The wider rounds, and the use of the lower quartile, were removed again, because they [fed a retry storm](retry-storm.md).

On slow machines the mean round trip follows the slowest third of the peers. Each round lasted 8 times that queue delay, up to 400 ms, so a read had three or four attempts.
The lower quartile over peers still lengthens the rounds when all of them queue.

| Rejected | Gain | Cost |
|---|---|---|
| Wider rounds after 150 ms | p99.9 of an attempt 533 ms, against 596 | 11.6 datagrams at the onset, against 10.6 |
| Two attempts from the first hedge on | None in a client's p99.9: 231; 256 ms, against 231; 265 | 0.6 datagrams at the onset |
| Two attempts from the second hedge on | None: 227; 252 ms | 0.2 to 0.4 |
| A hedge after three deviations, not four | None: 229 ms | 0.2 |

### Segmentation offload

The datagrams on the wire are the same, so it lowers no count. [An earlier note](transport.md#not-tried) feared that a firewall would drop a message's fragments together, and make
loss tests milder. The harness now sets `gso_max_segs` of its loopback to 1, so the kernel splits a run before the firewall sees it. The figures above are with that setting.
Receive offload was not built: it needs buffers of 64 KiB, and would hide single losses again.

## Real processes

`insider.yaml` with an attack of 20 s, on an idle 32-core machine, alternately, on seeds 8101 to 8103. All runs were valid, and no read missed.
`e56e9aa` also has the changes to the clients, the listener and the writes, so these figures are not those of this file's changes alone.

| During the attack | `c3d337a` | `e56e9aa` | Ratio of the medians | Target |
|---|---|---|---|---|
| Packets a read | 17.05; 15.99; 15.93 | 12.69; 12.62; 13.01 | 0.79 | 11: **missed** |
| CPU a read | 957; 814; 837 µs | 733; 678; 719 µs | 0.86 | 0.6: **missed** |
| Warm p99.9 in the worst 5 s | 819; 218; 211 ms | 225; 224; 253 ms | 1.03 | 120 ms: **missed** |
| Peer requests a read | 3.74; 3.58; 3.56 | 2.88; 2.87; 2.89 | 0.80 | |
| Peer bytes a read | 4,651; 4,187; 4,197 | 3,780; 3,732; 3,887 | 0.90 | |
| Median read | 6.7; 6.4; 6.3 ms | 17.0; 16.8; 17.0 ms | 2.66 | |
| A3 | 2.59; 2.34; 2.45 | 2.68; 2.89; 2.59 | 1.09 | No higher: **missed** |

With an epoch of 15 s and pregenerated data, a slightly earlier commit had 0.9 times the CPU time, and 5.3 to 5.9 KB a read against 4.55. The cause of those bytes is not established.

### With the change feed and watches

`6ef93f04` adds those, and later changes to hedging, barriers and read limits. The method is the same, with seeds 8201 to 8203, builds without cgo and no warm-up.
No run had a safety violation. **The first run of `c3d337a` is invalid,** with a generator lag of 97 ms and 14% of steal, so the ratios compare the median of three runs with the mean of the other two.

| | `c3d337a` | `6ef93f04` | Ratio | Target |
|---|---|---|---|---|
| Host steal | 14.0; 0.7; 0.1% | 3.5; 1.8; 0.0% | | |
| Missed reads, in all phases | 5,197; 0; 0 | 0; 0; 0 | | 0: met |
| Packets a read | 16.60; 15.88; 15.25 | 12.64; 12.54; 12.46 | 0.81 | 11: **missed** |
| CPU a read | 952; 837; 806 µs | 788; 817; 701 µs | 0.96 | 0.6: **missed** |
| Warm p99.9 in the worst 5 s | 2,023; 216; 216 ms | 225; 227; 226 ms | 1.05 | 120 ms: **missed** |
| Cold p99.9 | 2,007; 696; 692 ms | 208; 209; 199 ms | 0.30 | 300 ms: met |
| Median write | 128.5; 121.3; 117.2 ms | 56.6; 56.8; 55.8 ms | 0.47 | 60 ms: met |
| Median read | 7.8; 6.5; 6.4 ms | 17.7; 17.8; 17.4 ms | 2.74 | |
| Peer requests a read | 3.52; 3.56; 3.49 | 2.80; 2.80; 2.79 | 0.79 | |
| Peer bytes a read | 4,811; 4,260; 4,026 | 3,737; 3,742; 3,684 | 0.90 | |
| Peak memory | 134; 137; 146 MiB | 159; 148; 151 MiB | 1.07 | |
| A3 | 2.78; 2.50; 2.58 | 3.06; 3.11; 3.13 | 1.22 | No higher: **missed** |

The CPU times overlap, and the pair without steal has a ratio of 0.87. A3 is above every run of `e56e9aa`, on other seeds. [The load ratio](load-ratio.md) has the cause.

After each run, two fresh clusters of three nodes were [saturated](../docs/performance.md#three-nodes-at-saturation), each version by its own generator and with its default processors.
No operation failed, and every history was linearizable. The steal was not measured separately, so these ratios use the medians of all three runs.

| | `c3d337a` | `6ef93f04` | Ratio | Target |
|---|---|---|---|---|
| Reads a CPU-second | 13,080; 12,919; 15,532 | 12,644; 12,649; 13,882 | 0.97 | 2.5: **missed** |
| Reads/s | 73,773; 73,197; 87,475 | 62,032; 62,611; 68,576 | 0.85 | |
| Writes a CPU-second | 2,768; 2,873; 3,616 | 2,656; 2,924; 2,993 | 1.02 | 1.5: **missed** |
| Writes/s | 12,925; 13,133; 15,991 | 18,648; 17,913; 20,872 | 1.42 | |

Reads were worse in every pair, although [they had gained 1.9 times](request-overhead.md#results) on 8 cores. One further pair ran under `taskset` on 8 cores of a shared machine:
`c3d337a` had 11,860 reads a CPU-second and 37,882 a second, and `6b70b232`, shortly before `6ef93f04`, had 24,617 and 71,144. So the gain still exists, and seems to depend on the core count.
On 32 cores a node takes 10 processors, which may divide its batches. That guess was wrong: [the client's lock](large-machines.md) was the limit.

## The remaining limits

- **Packets.** Barriers are now 0.8 of 5.9 simulated datagrams, so only removing them nearly whole would reach 11 packets. The rest is the read itself (2.1), fetches (1.4), and the
  values in appends and copies (1.4). Each member's cache starts cold after a rotation and sees a 27th of the shard's reads. Choosing the member by key would fill it better, and end the sharing of barriers.
- **CPU time.** [Without any barrier](read-path.md#real-processes) a read cost over 490 µs, which is the target. In the profile of 1,024 real nodes before these changes,
  system calls took 34%, among them 11% for sending datagrams. Disk reads took 12% and the scheduler 10%. The receiver already runs the event loop itself, so there is no hand-off to remove.
- **The tail.** In the simulator, a client's p99.9 at the onset stayed between 227 and 265 ms under every hedging rule of the nodes above, while that of one attempt ranged from 142 to 230.
  A client that meets blocked coordinators follows [its own schedule](hedge-storms.md#the-price), and waits until 800 ms if its hedge is declined.
  Declining by the lower quartile of the round trips, instead of their mean, lowered the p99.9 on slow machines from 1,035 to 727 ms. That was not tried under overload.
- **A3.** Barriers go to the least loaded members, so they had evened the load. With fewer, the mean fell by more than the busiest node's load.
- **The 20% between `17a5f10` and `c3d337a`** (863 and 1,037 µs) was not bisected. Valid runs of `c3d337a` alone range from 775 to 1,037 µs, so it may be no regression.
