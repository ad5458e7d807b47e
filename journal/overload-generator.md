# Valid runs of an overload

## Problem

23 of 24 runs of `overload` and `overload-handshakes` were invalid, because the generator was over 50 ms late. And the check that a burst was delivered counted attempts, which a throttled client withholds.

## Why the generator was late

I logged its late reads, collections, descriptors and CPU time twice a second, and profiled it.

- **Collections.** In two runs with keep-alive, all but 64 of the late reads fell at a collection, which scans the stacks of 25,000 to 36,000 goroutines. The generator now collects only before each burst.
  That costs memory, and the gate no longer covers what collections cost one client process. [An earlier trial](shared-processors.md#the-generator) saw no gain from that, and no pair of runs below measures it alone.
- **Cores.** The onset of the tenfold burst takes up to 13 cores with keep-alive, and up to 19 with handshakes. Most earlier runs gave it 4 to 15.
- **The runtime's scheduler lock** had 91% of the lock waits, on a busy machine. The harness's mutexes and the client's had 8%. So a host that deschedules one thread probably delays all.
- **Descriptors** cause no lag that I could see, but 20,000 are too few with keep-alive: the onset prevented 47,000 to 98,000 attempts.

A burst is now delivered if its calls, less one for each attempt without a descriptor, reach 95% of its rate.

**Wrong guess: fewer cores for the nodes.** 64 idle nodes take 35 to 40% of one core. The capacity fell to 782, or 280 with handshakes, and the goodput at ten times to zero, with lags of 790 and 1,061 ms on 6 cores. A9 was 120 and 94%.

## Runs

64 nodes had 2 cores, and the bursts were 8 s at twice the capacity and 10 s at ten times, with a tenth blocked and no crash. Both scenarios ran at once, with their bursts at least 12 s apart and 28 cores for the generators.
The versions alternated, and both have the new generator. "Narrow" is the rejected rule below. The goodput is over the capacity. Valid runs are bold, and none had a safety violation.

| Run, seed | Lag, ms | Host steal | Capacity | A9 | Ten times: mean; worst second | A7 |
|---|---|---|---|---|---|---|
| Keep-alive, 1 | 3,257 | 29% | 1,777 | 63% | 12; 0% | 4.7 s |
| **Keep-alive, 2** | 20 | 1% | 2,666 | 135% | 89; 3% | 3.5 s |
| Keep-alive, 3 | 59 | 2% | 2,721 | 203% | 93; 1% | 4.0 s |
| Narrow, 1 | 563 | 0% | 3,676 | 188% | 87; 11% | 5.0 s |
| Narrow, 2 | 1,082 | 8% | 3,173 | 97% | 33; 0% | 4.0 s |
| Narrow, 3 | 70 | 0% | 3,148 | 168% | 66; 2% | Not shown in 15 s |
| Handshakes, 1 | 3,045 | 22% | 492 | 55% | 14; 0% | Not shown in 15 s |
| Handshakes, 2 | 54 | 1% | 1,000 | 88% | 74; 23% | 5.0 s |
| **Handshakes, 3** | 5 | 2% | 779 | 86% | 129; 54% | 4.1 s |
| **Narrow, 1** | 8 | 0% | 697 | 148% | 162; 96% | Not shown in 15 s |
| Narrow, 2 | 71 | 10% | 836 | 71% | 89; 36% | 5.5 s |
| **Narrow, 3** | 5 | 1% | 1,139 | 92% | 89; 32% | 3.5 s |

So 4 of 12 runs are valid, and three more were within 20 ms of the limit. The lag of 563 ms, at the onset and on a quiet host, is not traced. No keep-alive run delivered the burst: they had 7.3 to 8.2 times the capacity. The three runs without a recovery in a window of 15 s, one of them valid, are not traced.
The scenarios' own window is 20 s.

## The largest loss is the onset, and it is open

With keep-alive, goodput is near zero in the third and fourth second, and above the capacity from the sixth on. Nodes are silent then, so clients get no report and must time out before they throttle.

| Attempt | Result |
|---|---|
| Narrow: a read makes no wide round once four nodes have accepted its connections without responding | No gain with keep-alive, and none outside the noise with handshakes. It also reaches 6 hanging nodes where `TestReadReachesSixteenNodesInTime` requires 16. |
| The accept loop yields to the poller every 16 connections | Reads answered in 8 s, on two seeds: 8,054 and 3,317 against 6,649 and 1,042. With handshakes, 4,283 and 527 against 2,724 and 574. |
| Hedges are declined by the mean queue delay, and 100 ms of common delay replace the survey | 9,249 and 2,317; with handshakes, 2,446 and 517 |

The 12 runs of the last two rows were on a busy machine, and all invalid, with lags of 200 to 7,850 ms. Nothing was adopted. The yield deserves a valid comparison.

## Peer hedges under uneven queueing

The [storm at full size](full-scale.md) raised the question whether wider peer hedges add packets. 48 simulated nodes, one seed, and a uniform one-way delay. The network has no packet limit, so this shows no feedback.

| Datagrams over normal: first 3 s; next 3 s | Unchanged | No widening | Rounds follow the mean delay | Both |
|---|---|---|---|---|
| 1 to 30 ms | 1.30; 1.19 | 1.30; 1.19 | 1.11; 1.11 | 1.11; 1.11 |
| 1 to 100 ms | 1.45; 0.97 | 1.40; 0.93 | 1.28; 0.86 | 1.16; 0.85 |
| The same with 5% loss | 1.64; 1.17 | 1.49; 1.00 | 1.39; 1.02 | 1.28; 0.91 |
| 1 to 250 ms with 5% loss | 2.25; 1.30 | 1.90; 1.16 | 1.85; 1.22 | 1.61; 1.13 |

The common queue delay is a lower quartile, and at most the last sample, so it stays low while any queue is short. At 1 to 100 ms, every variant also failed 14 to 25% of the reads at their first node.
`TestInsiderOnSlowMachines` passes without both rules. Real slow machines were not run without them.

## Floods after the listener's rewrite

48 nodes, with `6a75525` at the same time, on a busy machine. `flood` was valid and missed no read in both. So were `flood-absent` and `tls-connections` at 0.3 times their rate, where the former's A8 was 1.49, against 3.05 before.
`flood-handshakes` at that rate was invalid twice: with 3,763 misses against 3,599, and with none. At full rates and load averages over 120, both versions collapsed in those three scenarios, or did not reach the attack.
