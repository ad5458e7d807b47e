# Saturated reads on 32 cores

## Problem

On 8 cores, three nodes answered 1.9 times the reads a CPU-second of `c3d337a`. On 32 idle cores [they answered 0.97 times](datagrams.md#with-the-change-feed-and-watches), and 0.85 times the reads a second.

## The cause

**The nodes were not saturated.** Each used 1.5 of its 10 processors. The generator used 8 of 32 cores, and its one Go client had 512 reads in progress. Their median took 2.5 ms and their p99 33 ms, which suggested an unfair lock.
Each call locked the client's `sync.Mutex` four times. That spins only briefly, and not at all while other goroutines are runnable, so the waiters slept. After a millisecond it hands the lock to each in turn, and every handoff takes a wake-up.
`c3d337a` was at its own limit at that rate, and so had full batches. The new nodes ran a barrier for every few reads.

## Each change alone

An idle 32-core machine, `shiftkv-lab bench --keys 30000 --rate 2000000 --duration 3s`, after a warm-up of 2 or 3 s. Each cell is three runs, in thousands, and the rows of one block ran in turn. Every history was linearizable.

| Variant | Reads/s | Reads a CPU-second of the nodes | Kept |
|---|---|---|---|
| `c3d337a` | 74; 73; 72 | 13.6; 13.3; 13.2 | |
| The same with 16 clients in the generator | 81; 84; 74 | 14.6; 15.2; 13.4 | |
| `46657d86` | 75; 72; 67 | 15.1; 14.4; 13.2 | |
| The same with 16 clients | 144; 174; 145 | 21.7; 25.5; 21.9 | No: it would hide the client's limit from the benchmark, and not from its users |
| 16 clients, and `GOMAXPROCS=2` for the nodes | 132; 137; 129 | 26.1; 27.0; 25.6 | No: it limits a node |
| 16 clients, and barriers 1 ms apart instead of 0.2 | 145; 151; 148 | 22.6; 23.7; 22.8 | No: within the noise |
| 16 clients, 2,048 reads in progress, and `GOGC=400` for the generator | 214; 222; 198 | 25.7; 26.6; 23.6 | |
| | | | |
| One client, with `GOGC=400` for the generator. The host stalled the first run. | 60; 71; 74 | 12.5; 14.1; 14.7 | |
| **Two locks for a call instead of four** | 75; 82; 82 | 14.4; 15.7; 15.9 | Yes |
| **Also 20,000 tries before a waiter sleeps** | 128; 141; 140 | 21.6; 23.1; 23.1 | Yes |
| 16 clients, with `GOGC=400` for the generator | 155; 158; 169 | 23.4; 23.0; 23.9 | |
| The same, with the nodes' sockets removed from the runtime's epoll instance | 159; 165; 163 | 23.9; 24.3; 23.7 | No: 2%, for a `net.Conn` of our own |
| The same with `GOMAXPROCS=4` for the nodes instead | 173; 171; 173 | 25.5; 24.4; 24.6 | No |
| The same with 1,000 keys instead, so that no read misses the cache | 161; 165; 162 | 26.1; 26.5; 25.6 | |
| | | | |
| 2,000 tries. The host stalled the first runs of this block. | 101; 99; 98 | 17.8; 17.7; 17.4 | |
| 20,000 tries | 102; 124; 144 | 19.6; 21.2; 23.6 | |
| 200,000 tries | 56; 127; 129 | 14.8; 22.5; 22.9 | |
| 20,000 tries, and `GOGC=400` for the nodes | 63; 136; 137 | 15.5; 22.6; 22.4 | No. Writes a CPU-second did not change either: 3.1; 3.3; 3.4, against 3.1; 3.4; 3.1. |
| Nodes and generator on 4 cores, without spinning | 60; 46; 53 | 36.8; 28.0; 31.4 | |
| The same with 20,000 tries | 57; 43; 41 | 35.4; 27.0; 24.7 | No |

A holder that the kernel has descheduled makes every waiter spin in vain, so the count is 640 for each processor. **Spinning has a price:** a saturated client uses 16 cores instead of 9, which is 114 µs for a read, as before.
A client without contention does not spin. With 16,000 to 18,000 reads/s it took 219 to 227 µs for one, against 219 to 241 before.

Wrong guesses: the pacing of barriers, the nodes' idle processors, and a regression after `1a6dddc9`. The first gains nothing, the second at most a fifth, and on few cores the nodes are as cheap as they were.

## Results

`df54b5ed` ran alternately with the others on an idle 32-core machine, with [the documented command](../docs/performance.md#three-nodes-at-saturation) and each version's default processors. 64 nodes add `--concurrency 4096 --warm-up 15s`.
The generator of `df54b5ed` drove all but `c69bd01`, the first version, which had its own. For `c3d337a` its writes omitted the parameter `write_id`, which that version refuses.
No operation failed, and every history was linearizable. The host delayed the first round of `c3d337a` most, by 3% of its time.

| | `df54b5ed` | `c3d337a` | `c69bd01` | etcd 3.7.5 | Ratios of the medians |
|---|---|---|---|---|---|
| Reads a CPU-second | 22,971; 24,085; 22,217 | 13,241; 14,168; 16,156 | 6,041; 6,330; 6,332 | 6,541; 6,946; 6,514 | 1.62; 3.6; 3.5 |
| Reads/s | 134,612; 141,236; 133,169 | 74,574; 78,807; 90,866 | 80,038; 90,189; 87,276 | 82,073; 89,010; 81,368 | 1.71; 1.54; 1.64 |
| Writes a CPU-second | 2,794; 3,092; 2,901 | 2,753; 3,661; 3,472 | 1,109; 1,213; 1,140 | 2,761; 3,122; 2,718 | **0.84**; 2.5; 1.05 |
| Writes/s | 18,522; 20,749; 19,685 | 12,827; 16,248; 15,474 | 16,018; 17,565; 16,948 | 29,752; 33,085; 27,776 | 1.27; 1.16; **0.66** |
| 64 nodes: reads a CPU-second | 7,642; 8,484; 7,907 | 5,603; 6,917; 6,881 | | | 1.15 |
| 64 nodes: reads/s | 95,391; 108,580; 96,286 | 78,555; 102,953; 99,641 | | | 0.97 |

**A write costs more than at `c3d337a`** in two of the three pairs, and the ratio was 1.02 in the last comparison. A node there had 2 processors, and now has 10, which [cost 13% earlier](write-cost.md#three-nodes-at-saturation).
The change feed [adds 6%](change-feed.md#results). The rest was not bisected: the runs of `c3d337a` alone differ by a third.

## Profiles

Each sample of `perf` counts in the first row that matches its stack. The columns ran at a high priority on the busy machine.

| Share of the nodes' time, % | 3 nodes, 71,000 reads/s | 3 nodes, 124,000 reads/s | 64 nodes, 110,000 reads/s | 3 nodes, 17,000 writes/s |
|---|---|---|---|---|
| CPU time of an operation | 61 µs | 43 µs | 96 µs | 328 µs |
| The clients' TCP, in the kernel | 20 | 29 | 14 | 5 |
| The peers' UDP, in the kernel | 6 | 3 | 12 | 6 |
| epoll | 9 | 8 | 16 | 3 |
| The scheduler | 13 | 8 | 2 | 7 |
| Allocation, collection and stack growth | 7 | 8 | 10 | 21 |
| Storage | 4 | 3 | 5 | 17 |
| The protocol | 19 | 18 | 23 | 28 |
| The rest of the transport | 3 | 2 | 6 | 2 |
| The rest of HTTP | 17 | 21 | 12 | 11 |

## What remains

- **A read costs 27 to 36 µs on 4 cores, and 43 on 32.** The code is the same. A read is parsed on one core, passes its barrier on another and is sent from a third, so cache misses are the probable difference. The machine has no counters to confirm that.
  TCP and epoll alone take 16 µs on 32 cores, where the target leaves about 30. In the protocol, only the search for the cached answer has 5%.
  Pinning each connection and a share of the state to one core would be another design of the event loop.
- **One node's event loop** takes 22% of a read, or 10 µs. That bounds a node at about 100,000 reads/s on such a machine (calculated). The brief's node answers 37.
- **The generator** still needs over twice the nodes' time: a quarter for TCP, and a quarter for the scheduler, because each attempt has a goroutine.
- **HTTP/2** costs 79; 84; 80 µs in `BenchmarkRead`, against 19; 23; 23 for HTTP/1.1 with TLS. Our adapter and handler are 17% of its profile, the socket 33%, and the rest is net/http and the runtime.
  Bare servers differ by the same factor, at 32 and 8 µs.
