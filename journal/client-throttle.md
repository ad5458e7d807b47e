# A client that sends less

## Problem

Two collapses had one cause: a client limited its repeats, but never withheld a first attempt.

- In the run of 4,096 nodes, 11 of 38 load generators missed most reads and stayed so, while the cluster served the others.
- At ten times its capacity, a cluster answered almost nothing, because [the refusals alone](bug-overload-collapse.md) exceeded it.

## Why a slow client stayed collapsed

I first starved a generator's core for 10 s. Its goodput fell far below its share of the core, but it mostly recovered. The lasting collapse appeared when I limited
its packets instead, as the tunnel of a virtual machine does: 64 nodes, 2,300 reads/s, 2.2 times the packets that those need, and 0.55 times for 10 s.
20 s later the link was still full, and a quarter of the reads were answered. The model then showed it from 30% utilization on. There are three loops:

1. A timeout closes its connection, so every read needs a handshake, which triples its packets. That alone sustains the collapse.
2. Each app repeats a read 4 to 9 times, and a new app 16 times. No node is congested, so none declines a hedge.
3. A busy process runs the timer of a hedge although the response is waiting. I inferred that from the schedulers of Go and Node.js, and did not trace it.

## Design

- **A late timer extends its round** once, by its lateness, as memberlist's awareness lengthens timeouts. It needs no history, so it also helps a new client.
- **A throttle** limits all attempts to twice the answers, plus a probe every few seconds. Lasting timeouts start it, or reports of an overloaded cluster from several nodes.
  Each client has its own, so readers stay independent.
- **A TLS alert** carries that report when a handshake is refused. It is not authenticated, so it takes four nodes, against two for the header.
- **Nodes report an overload in which they answer nothing.** The detector had required answers, and its survey's replies came after their timeout.
  In two logged runs at over ten times the capacity, under 15% of the nodes reported it for 10 s. With both changes, 95% did in the fourth second of a run with twice the cores.
- **Queued handshakes are refused without a `net.Conn`:** 26 to 28 µs against 31 to 41, in three alternate runs. A refused keep-alive read costs what it did.

## The model

Misses of about 10,000 reads. 3,500 apps, or one busy client, use 45% of a machine that loses 80% of its time for 5 s.

| Variant | Attempts a read on a slow processor | Misses 15 s later: processor; link | A busy client, 5 s later |
|---|---|---|---|
| **Both rules** | 1.17 | 0; 0 | 0; 0 |
| Only the throttle | 2.10 | 0; 0 | 0; 0 |
| Only late timers | 1.18 | 10,110; 7,576 | 9,928; 5,832 |

| Goodput, from 2 s; 10 s after the onset | Before, at 2 times | After | Before, at 10 times | After |
|---|---|---|---|---|
| One busy client | 84; 85% | 91; 94% | 0; 0% | 70; 62% |
| 64 apps a node | 69; 76% | 87; 90% | 0; 0% | 69; 70% |
| 488 apps a node | 49; 69% | 57; 72% | 0; 0% | 14; 43% |

## What failed

- A suspension of the whole client was not built. All waiting calls would start at its end, and a busy client would idle for seconds.
- Counting only reports to one call never throttled a busy client, whose retries found every node within its `Retry-After`.
- Exempting a call's free hedge from the throttle left a busy client collapsed at 50%. Denying all hedges would let blocked nodes sustain the throttle.
- Equal weights for timeouts and answers settled at a loss of 15 to 65%. A timeout now costs two permits, and an answer that needed a hedge earns nothing extra.
- One timeout as the trigger recovered best. But a read of a blocked key at a blocked node is a timeout too, and would have endangered the app's next read.
- Probes up to 6 s apart gave 488 apps a node 56% at ten times, but missed reads 2 s after a brief overload.
- **The first version failed reads of a healthy cluster.** An independent test paused a client with three pending reads, and then started 50: 17 to 41% missed.
  One pause had counted as three timeouts, and withheld calls only polled for permits. My tests had long outages alone. Timeouts that overlap now activate nothing, and a permit wakes a call.

## Real nodes

These runs predate that last fix. Each has 64 nodes, and each list has seeds 1 to 3. The host took some time from the first seed's runs.

| Slow generator, both versions at once | Before | After |
|---|---|---|
| 6,000 reads/s, and a quarter of a core for 10 s: reads answered meanwhile | 2, 3, 5% | 16, 20, 16% |
| The same: hedges in the whole run | 177,000, 87,000, 118,000 | 1,500, 6,600, 2,600 |
| The limited link: reads answered 10 to 20 s afterwards | 13, 14, 12% | 100, 100, **31%** |

Four of the six runs of the link, and at least two of the processor, had collapsed before the fault. While the link is short, only 1 to 4% are answered with either version,
probably because the new apps, 5% of the reads, have no history and make 16 attempts.

`overload` and `overload-handshakes` ran alternately, with pregenerated keys, and 6 and 10 cores for the generator. **All 12 runs are invalid:** its lag was 125 to 9,841 ms, and it often ran out of
descriptors. With keep-alive, five of six runs had only 7 to 8 times the capacity in attempts. The measured capacity varied from 612 to 1,464 with handshakes.
"After" also had [the merged read limit](read-limit.md), which was not adopted.

| | Keep-alive, before | After | Handshakes, before | After |
|---|---|---|---|---|
| A9 | 37, 122, 159% | **59**, 143, 184% | 28, 96, 72% | 105, 118, **62%** |
| Mean goodput at ten times, over the capacity | 1, 3, 4% | 94, 87, 31% | 4, 10, 4% | 144, 28, **3%** |
| A7 | 9, 7, 6 s | 4, 4, 5 s | 5, 8, 7 s | 5, **14**, 7 s |

In four of the six new runs, goodput is under 10% for 2 s or more after the onset, while the apps spend their retries and the nodes survey each other.

With a last burst of four times, on 4 cores for the generator, the worst 2 s had 692, 0 and 1,282 reads/s before, 1,426, 477 and 1,779 with the clients' changes alone, and 2,834, 506 and 1,324
with the nodes' too. Only the first and third of the last list were valid, with an A9 of 105 and 136%, and an A7 of 2.6 and 3.8 s. So the gain of the nodes' changes alone is not established there.

## Later changes

[A stall detector](client-stalls.md) acts before the throttle, and an outage no longer activates it. [Racing connections](connection-race.md) first lost in the model: a flood at 70% missed 14,300 of 18,500 reads instead of 9,900.
