# Where the time goes

## Method

`report.txt` starts with these figures.

- Each machine records the kernel's CPU counters for each phase and every 5 s, and each node its own CPU time. The counters add up to 101 or 102%, so the idle shares below are the remainder.
- A reader divides each read among its generator's lag, the attempts before the answered one, and that attempt.
- The coordinator divides it among [the causes of its waits](slow-reads.md). Replies normally carry only waits of 50 ms or more, so a typical barrier counted as transit.
  In the harness they carry every wait from 1 ms on, which adds 22 bytes to most replies. Each wait is rounded down to milliseconds.
  Counters at the members were the alternative, but a relay merges requests, so they cannot be added up for one read.
- A write is timed at its coordinator, its relay and its leader. The differences between their means are the transit, and the hedges after a silent relay.

## The full size with TLS and full write buffers

This is [the run of `781296d6`](full-scale.md#the-full-size-at-781296d6-no-miss-and-invalid), which is invalid by its generators' lag. Its size, rates and machines are those of [the next section](#the-full-size), which explains the limits.
The pings of the median machine took about 5.5 ms during the block, and 8.5 during the flood.

| Part | Time | Limit | Half; 90%; last | Where the time went | Why the last were last |
|---|---|---|---|---|---|
| **A read under attack** | Mean 63 ms | 6 to 7 ms on the idle network, and 21 to 25 at a round trip of 7 ms | Over the whole run: median 47.4 ms; slowest 1% from 251 ms | **Waiting.** Of 58 ms at the coordinator: the barrier 24.1, transit 13.2, silent peers 9.4, fetches 7.8, relay batches 1.8, its own queue 1.3, disks 0.1. All nodes together compute for 2.2 ms a read. | **A fault.** The 1.3% from 256 to 512 ms waited 201 of their 317 ms for a silent member or relay. |
| **A write under attack** | Mean 135 ms at its coordinator | About 9 ms idle, and 29 loaded | Over the whole run: median 112 ms; slowest 1% from 489 ms; slowest 4,784 ms | **Waiting for the leader's next batch, 76 ms.** The commit took 12.6, the merge at the relay 4.4, holders and lookups 5.5, and the transit between relay and leader 12.5. The other 24 are the transit to the relay, and hedges. | **A fault.** 2.6% took over 512 ms at their coordinator, but 0.3% at their relay, and 0.02% at the leader. So most had probably waited 450 ms for a silent relay. |
| The machines with nodes, during the attack | 600 s, fixed | | | At the median machine: nodes 30%, and about 22% outside them. Steal 5%, disk wait 1%, **idle 42%**. User time was 21%, and system time and interrupts 31%. | The worst lost 32% to its host. |
| Creating the data, which only the harness does | 221 s | Not measured | 134; 166; 221 s | Computing 91%, steal 1%, idle 7% | Slower machines, with 7% of steal |
| Starting 4,096 nodes | 22 s | About 10 s: the measured CPU time on six cores | 16; 17; 22 s | Computing 26%, kernel 38%, steal 7%, idle 29% | The last tenth lost 20% to their hosts. |
| The final read | 15 s | About 7 s: the generators' measured CPU time | 15; 15; 15 s | At the generators: computing 18%, kernel 30%, steal 5%, waiting for answers 48% | No tail |

A read takes 2.5 to 3 times the limit of the loaded network, and a write 4.7 times. Over half of a write's time is [the pacing of appends](write-cost.md), which saves each of 37 members a sync and two datagrams for every batch that it avoids.
Appends are already 1.5 of a read's 14.9 datagrams, and writes may wait, so that trade stays.

## The full size

This is [the valid run of `4c344824`](full-scale.md#the-full-size-at-4c344824-passed): 4,096 nodes on 196 six-core virtual machines, 200 million keys, 150,000 reads/s and 5,000 writes/s, with 10% blocked and then flooded.
The main job is a single read, so its rows come first. The machines' network is a tunnel in user space, and their processors differ by up to a factor of 2.5 on the same work.

| Part | Time | Limit | Half; 90%; last | Where the time went | Why the last were last |
|---|---|---|---|---|---|
| **A read under attack** | Mean 55 ms | **6 to 7 ms** on the idle network, and 26 to 31 ms on the loaded one | Over the whole run: median 43.5 ms; slowest 1% from 210 ms; slowest answer under 2 s; one miss | **Waiting.** Of 51 ms at the coordinator: the barrier 21.5, transit 11.8, silent peers 7.2, value and page fetches 7.0, relay batches 1.8, its own queue 0.8, disks under 0.1. All nodes together compute for 1.8 ms a read, writes included. | **A fault.** The 0.8% over 256 ms waited 214 of their 347 ms for a silent member or relay. Before the attack, 0.03% were that slow. A slow machine matters little: the worst tenth by steal had 1.1% of such reads, and the others 0.7%. |
| A write | Median 105 ms | About 9 ms idle, and 36 loaded, for four round trips and a sync | Slowest 1% from 436 ms; slowest 1,925 ms | Not divided. A busy leader of 37 members appends at most every 136 ms, which by itself adds about 68 ms (calculated). | Not measured |
| The machines with nodes, during the attack | 600 s, fixed | | | Nodes 25%. Outside them 24%, of which 6 are interrupts. The rest is probably the tunnel, whose process was not measured. Disk wait 1%, steal 4%, **idle 46%**. User time was 18%, and system time and interrupts 31%. | |
| Creating the data, which only the harness does | 294 s | 108 s: the fastest machine's CPU time on six cores | 155; 177; 294 s | Computing 91%, disk wait 2%, steal 1%, idle 6% | **Slower machines.** The last needed 1,586 CPU-seconds, and the median one 845. Two of the last five also lost 17 to 18% to their host. |
| Starting 4,096 nodes | 17.6 s | 9 s: the measured CPU time on six cores | 17.1; 17.4; 17.6 s | Computing 22%, kernel 31%, disk wait 2%, steal 6%, idle 39% | **Waiting for others.** A node is ready once 32 random shards have rotated, so nearly all wait for the last shard. |
| The final read | 14.6 s | 6.3 s: the generators' measured CPU time on their cores | 13.0; 13.3; 14.6 s | At the generators: computing 15%, kernel 33%, steal 2%, waiting for answers 50% | The last lost 22% to its host, and the four before it 1 to 3%. |

**The limit of a read** counts the round trips that must follow each other: to the node, to a member, and the barrier. The fetches of the page and the value overlap the barrier, so only a read that needs both takes a fourth.
There were 0.49 page lookups a read, so the mean is between 3 and 3.5. A relay and a cold reader's handshakes add round trips, which the limit leaves out.
An idle round trip takes 2 ms. Under this load, the pings of the machines with nodes took 8.8 ms on average, and 6.5 ms in the median step. So a read takes 1.8 to 2.1 times the limit of the loaded network, and 8 to 9 times that of the idle one.
The limit of a write counts the round trips to the node, a member that merges writes, the leader and its majority, and an assumed sync of 1 ms.
Values of up to 4 KiB travel in the log, so this run's writes did not wait for holders. A conditional write also needs a read first.

The coordinator's table in that report, in mean milliseconds:

| Latency from | Share of reads | Latency | Barrier | Transit | Silent member | Silent relay | Value | Page | Relay batch | Queue |
|---|---|---|---|---|---|---|---|---|---|---|
| 0 | 4.4% | 13.2 | 5.5 | 4.8 | 0 | 0 | 1.3 | 0.9 | 0 | 0.1 |
| 16 | 28.2% | 24.9 | 12.8 | 6.7 | 0 | 0 | 2.3 | 1.8 | 0.6 | 0.2 |
| 32 | 49.6% | 44.3 | 23.9 | 10.4 | 0 | 0 | 3.9 | 3.1 | 1.9 | 0.4 |
| 64 | 12.5% | 86.1 | 32.4 | 24.4 | 9.7 | 0.2 | 7.4 | 6.1 | 3.6 | 1.1 |
| 128 | 4.6% | 171 | 32.0 | 26.8 | 65.6 | 26.9 | 6.6 | 5.5 | 4.4 | 1.6 |
| 256 | 0.71% | 328 | 35.4 | 36.0 | 87.3 | 113 | 5.0 | 4.3 | 6.9 | 37.3 |
| 512 | 0.044% | 621 | 39.0 | 77.3 | 213 | 212 | 6.6 | 5.7 | 5.3 | 56.8 |
| 1,024 | 0.0015% | 1,286 | 34.0 | 214 | 474 | 306 | 5.3 | 30.8 | 3.1 | 201 |

## 256 nodes, after the changes for busy links

`insider.yaml --duration 20s` ran alternately at `e1b54227` and `1003fd62` on an idle 32-core machine, each run with a new seed. All six were valid and passed, with no miss.

| | `e1b54227` | `1003fd62` |
|---|---|---|
| Median read | 17.3; 17.0; 17.2 ms | 10.9; 11.1; 10.9 ms |
| Warm p99.9 in the worst 5 s | 228; 226; 225 ms | 216; 215; 219 ms |
| Mean read at its coordinator, in the attack | 19.2; 17.0; 17.1 ms | 12.4; 12.3; 11.3 ms |
| Of that, the barrier | 11.8; 11.2; 11.2 | 7.2; 6.8; 6.9 |
| Transit | 2.3; 2.2; 2.2 | 1.8; 1.8; 1.6 |
| Silent members and relays | 3.1; 1.7; 1.8 | 1.6; 2.0; 1.0 |
| Fetches of values and pages | 0.6; 0.6; 0.5 | 0.4; 0.4; 0.4 |
| Share of the reads over 128 ms | 0.18; 0.18; 0.10% | 0.02; 0.06; 0.07% |
| Datagrams a read, before the attack | 6.5; 6.2; 6.3 | 6.7; 6.9; 6.6 |
| The same, during it | 6.7; 6.6; 6.3 | 6.8; 6.7; 6.6 |
| CPU time of all nodes for each read | 731; 761; 745 µs | 723; 765; 738 µs |
| Median write | 56; 56; 57 ms | 55; 56; 56 ms |
| A3 | 2.44; 2.26; 2.41 | 2.30; 2.44; 2.39 |
| Idle share of the machine | 55; 55; 54% | 56; 53; 58% |

Three round trips of about 1.7 ms, as the transit shows them, are 5 ms, so the median is about twice its limit. A read still mostly waits for its barrier. Those over 128 ms now wait almost only for silent relays: 124 to 129 of about 148 ms.

## Beyond the brief

[With four times the rates](full-scale.md#four-times-the-rates) on 1,024 nodes, both runs were invalid. In the first, the mean read took 82 ms at its coordinator (101 ms in the second): the barrier 28.5, transit 24.8, fetches 13.7 and silent peers 10.5. The median machine was 41% idle, and a read cost 1,028 µs and 9.1 datagrams.
A read is cheaper than at the full size, partly because twice as many share a barrier, but the runs also differ in their size and machines. Transit grew the most.
A6 exceeded its limit in both runs. On the busier hosts, 10 reads missed at the block's onset, six of them after the clients' retry budget had withheld attempts.

## What stands in the way

The machines mostly wait, so the gain is in coordination. I changed nothing after this run, because its design has passed, and the clusters' budget would not have covered a second one.

| Wait | What would shorten it | What stands in the way, and its measurement |
|---|---|---|
| The barrier, 21.5 ms, of which about 9 are one round trip. The slowest reply of a majority takes longer, which was not measured. | Shorter intervals between barriers | Barriers are 2.0 of a read's 13.4 datagrams. Half the interval would save at most 6 ms and add up to 2 datagrams (calculated). An earlier version with 19.5 datagrams a read [collapsed on such machines](full-scale.md#the-full-size-at-9634a063-failed-and-invalid), although [that count alone was not the cause](full-scale.md#512-nodes-did-not-reproduce-the-storm). A lease would remove the wait, but safety must not depend on clocks. |
| Transit and fetches, 18.8 ms | Fewer packets | The load raises a round trip from 2 to 8.8 ms, and as much CPU time is spent outside the nodes as in them. Reads and their barriers send 7.4 of the 13.4 datagrams. Rotations send 1.4, Raft 1.5, and the copies of writes and pages 1.6. A network card's queues would not have the tunnel's single thread, but I could not measure that. |
| Silent peers, 7.2 ms, and 60% of the slowest 1% | Earlier hedges | A coordinator probably talks to each of 4,095 peers too seldom to know that it is blocked. Earlier or wider hedges [collapse a cluster that is half busy](hedge-storms.md#the-price). |
