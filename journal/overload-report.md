# Reporting an overload before the retries peak

## Problem

A9 failed in about half of the runs of `overload.yaml` with a high measured capacity, in the first seconds of the burst. [The onset](overload-onset.md) has the earlier work.

The local runs below have 32 nodes on one core, fixed rates and a build that counts events in steps of 250 ms. Their machine was busy: its speed varied by a factor of two, goodput falls steeply with it,
and most runs exceeded the limit on the generator's lag. So they show causes, and only large differences count. Each figure is one run's reads a second in the worst 2 s after the first 2.

## Where the time goes

In the first 3 s of a burst of 5,000 reads a second, the core was never idle, and the nodes answered under 600 reads a second:

| Work | Share |
|---|---|
| Reading and refusing requests, and closing connections | 29% |
| Accepting connections, or refusing them in the accept queue | 23% |
| Receiving peer messages, and all work that they start | 15% |
| The runtime's `sysmon` thread | 12% |
| Garbage collection | 4% |

A read then made 2 to 3 attempts, and opened a connection. A round trip between nodes took 200 ms, and a read over 1 s. These are the median node's times from the onset, in ms:

| Event | Before, two runs | With the wait for the processor, three runs |
|---|---|---|
| The read limit is full | 51; 60 | 75 to 138 |
| Pings show a congestion, so it refuses | 289; 282 | 140 to 334 |
| It counts as saturated | 682; 495 | 181 to 459 |
| Its survey confirms the overload | 1,467; 1,089 | 610 to 757 |

Two bounds, at 4,000 reads a second, showed that this delay is the cause:

| Variant | Goodput |
|---|---|
| Before | 1,975; 625 |
| Every refusal reports an overload of the cluster | 2,709; 2,773 |
| That, with a target latency of 120 ms | 1,634; 1,595 |
| No read limit | 10; 5 |

## Design

- **A read that has waited 50 ms for its node's processor is evidence** of congestion and of saturation. The kernel supplies it with each request, whereas a ping must first return through the queue that it measures.
  A wait for a slot does not count, because reads of blocked keys cause that too.
- **A survey starts when the limit is full,** so its request already waits at each peer. It needs 60% of the sample instead of 75%, which a blocked tenth had made 85% of the others.
- **Once confirmed, every refusal carries the report.** Before, a node withdrew it when it refused under half of its reads, which is just what throttled clients achieve. They then retried at once, and goodput oscillated.
  That rule and its hysteresis are gone. Refusals from the accept queue had lacked the header, and have it now.
- **Every eighth refusal reaches the event loop.** A full node had learned of its refusals only with a probe or an answer.
- **An accepted socket enters the runtime's poller only if a goroutine must wait for it.** A read with a new connection costs 49, 59 and 52 µs instead of 64, 64 and 80 (`BenchmarkRead/fasthttp-reconnect`, alternately).
  The accept loop makes only raw system calls, so it yields after every 32.

**Cost.** A flood that saturates 45% of the nodes passes 1 survey in 15, instead of 1 in 350, and its readers then back off as in an overload. For a quarter it is 1 in 9,000, and for 12% under 1 in 10^8.
For up to 7 s after an overload, a node that refuses a read for its own sake also reports one.

## Variants

These ran on an idle machine, five clusters at once, each with 64 nodes on 2 cores: the search for the capacity, the surge, and 11 s at twice the capacity. Each entry is A9 and the capacity.
All new variants lack the cheaper sockets and the report of every eighth refusal. Those marked * are invalid for the generator's lag, and † inconclusive for its descriptors.

| Variant | Seeds 1 to 6 |
|---|---|
| Before | 166% of 1,842; 85% of 4,444; **33%** of 5,266; 87% of 3,723; **50%** of 3,742; 164% of 4,072 |
| The first three rules, and a peer confirms as soon as its limit is full | **47%** of 5,340*; 118% of 4,400; 88% of 5,295; 139% of 3,724; 90% of 3,550; 102% of 3,710 |
| Also: the target latency falls only after 1.5 s of refusals | **52%** of 3,604*; **73%** of 4,068; 140% of 3,744; **72%** of 5,303*; **31%** of 5,274*; 116% of 3,715 |
| Also: the limit follows the answers of 300 ms, and a peer confirms only if it refuses most reads | **49%** of 5,339*; **64%** of 5,255; **65%** of 6,848; 100% of 3,718; 104% of 3,739; 93% of 5,233† |
| Also: a minimum limit of 11, and a wait of 80 ms | 179% of 1,843; **30%** of 4,110*; **76%** of 5,212; **52%** of 6,683*; 80% of 3,736†; 116% of 4,315 |

Wrong guess: that the limit refuses too much at the onset, since an answer costs less than a refusal's retries. Every more lenient limit was worse. A burst of 64 or 16 connection permits instead of 256 gained nothing locally.

**The second row was not kept as it is.** In the simulator it reported congestions that retries would have passed. So a peer still confirms a new overload only if it refuses twice as many reads as it answers.
These are the misses of `TestMeasureSlowHosts` on 64 nodes with pauses of 14%. Its model has no wait for the processor.

| Packets a second, attack and seed | Before | The second row | Chosen |
|---|---|---|---|
| 2,000, flood, 1 | 0 | 440 | 0 |
| 2,000, flood, 2 | 11 | 140 | 2 |
| 1,700, flood, 3 | 7,266 | 3,152 | 4,017 |
| 1,700, block, 2 | 13,909 | 4,074 | 5,672 |

With all changes, beside the old version at 4,000 reads a second, the local goodput was 1,076, 1,799, 2,119 and 2,320, against 492, 33, 2 and 2,252.

**Not kept: a limit that falls only with the answers of 3 s.** A brief queue postpones all answers, which lowers the limit just when more reads are in progress. With the greater of the two rates, a flood in the simulator
at 1,900 packets a second had no miss on 4 of 14 seeds instead of 1, and 27,586 misses in all instead of 32,228. It was not run on real nodes.

## Result

`overload.yaml` ran unchanged on 30 cores. The host took much time from the first two runs.

| Seed | Steal; lag | Capacity | A9 | Ten times: worst 2 s; delivered | A7 |
|---|---|---|---|---|---|
| 31, invalid | 9.9%; 1,975 ms | 5,272 | **40%** | 4%; 5.9 times | 7 s |
| 33, invalid | 7.7%; 1,455 ms | 7,514 | **22%** | 2%; 6.0 times | 8 s |
| 35 | 1.5%; 8 ms | 2,616 | 136% | 27%; 9.1 times | 5 s |

No surge had a miss. `flood` passed on 32 nodes. `flood-handshakes` missed no read there, and was invalid with a lag of 63 ms. `overload-handshakes` did not finish on that host.
Two local pairs with a handshake for each read, at 1,000 reads a second, had a goodput of 244 and 420, against 126 and 461 before. One of the new runs missed 13 reads in the surge before that burst.

## What stands in the way

**A9 is not established at a high capacity, and neither is a quarter of the capacity at ten times.**

- In the first half second, before any report can exist, about half of the reads get an early hedge, and most attempts open a connection. At 14,000 reads a second on one core, the bound in which every refusal reports still had only 637 reads a second.
- Afterwards the profile is flat: 22% for the HTTP exchanges, 13% for connections, 18% for datagrams, 18% for the protocol and 8% for `sysmon`. No single change is left that could give a factor.
- The search for the capacity ends where a step of the rate first tips the cluster, which was between 1,842 and 7,514 reads a second. The goodput in an overload does not follow it.
- 20,000 descriptors still keep one generator from delivering ten times the capacity.
