# Overload of nodes that share processors

## Problem

In `overload.yaml`, 64 nodes share 2 cores. At twice their capacity, they answered 2 to 90 reads/s in the worst 2 s. Counters and `perf` showed a loop:

1. Each process gets 31 ms of CPU time a second, so even a refusal waited 130 ms or more.
2. A client that hears nothing for 50 ms sent three hedges, and then one every 400 ms. 5,000 reads/s became 22,000 attempts.
3. An attempt cost about 85 µs, against about 14 for a bare server. Refusals thus took all the time: 73% was HTTP, and about 10% peers.

A fixed limit of 2 reads in progress, enforced on the event loop, changed nothing: 12 reads/s.

## Design

The coordinator computes a limit on the reads in progress, which applies only while peers are congested. The listener enforces it: it answers an HTTP/1.1 read
with constant bytes before parsing it, keeps the connection, and closes a new TLS connection at the accept. An HTTP/2 read is still parsed.

Unless stated, all figures have a target latency of 20 ms and that client. `dbf4629` changed the client, and the target to 200 ms,
because 20 ms refused too much at the onset of an attack in a model. One run of it, invalid at a load average of 835, measured a capacity of 3,363 and **1% for A9**.
Four more invalid runs there, at 6,000 reads/s, gave 7% and 6% with 20 ms, and 40% and 1% with 200 ms. So the gate is not established at such a capacity.

## Each mechanism alone

Single runs on a shared machine, whose speed varied by a factor of two. 5,200 reads/s were offered for 8 s. Only the second row is outside that noise.

| Variant | Goodput in the third second | Reads answered |
|---|---|---|
| Everything, twice | 2,621; 2,603 | 27,419; 21,042 |
| Refusals go through the HTTP server | 106 | 1,452 |
| No provisional limit before pings confirm the congestion | 1,524 | 22,955 |
| Peer hedges ignore the queue delay | 1,837 | 21,285 |
| A congestion threshold of 20 ms instead of 10, **chosen** | 2,243 | 19,640 |
| No refusal of a new connection before the server allocates its buffers, **chosen** | 4,992 | 36,083 |

| Further comparison | Without | With |
|---|---|---|
| The limit, with a handshake for each read: goodput in the worst 2 s, and measured capacity | 395, 674 | 1,030, 991 |
| The limit, at 2,400 reads/s with all nodes stopped for 300 ms: misses of 19,738. Both runs had tipped before the stop. | 18,007 | 4,031 |
| The limit, at 3,200 reads/s in a quiet minute: misses | 0 | 0 |
| Taking the slot before the pacer's queue: goodput in the eighth second. A third of the refusals were parsed while it stayed free. | 14 | 3,074 |
| Refusals bypass the pacer: goodput in the third second. They now do so except in a flood. | 166 | 2,448 |
| Forgetting old queue delays, which kept barriers slow: A7, on different machines | 13 s | 8, 4, 4 s |

## Runs on an idle machine

No surge had a miss, no history a violation, and no node used over 94 MiB. The last four rows ran two at a time, on 16 cores each.

| Run | Capacity | Worst 2 s | A9 | A7 | Generator lag |
|---|---|---|---|---|---|
| Keep-alive, threshold of 10 ms, collector paused | 2,654 | 3,638 | 143% | 8 s | 2,601 ms, invalid |
| Keep-alive, `9f0f083` | 2,829 | 2,738 | 102% | 4 s | 1,467 ms, invalid |
| Handshakes | 1,019 | 1,103 | 114% | 4 s | 1,082 ms, invalid |
| Keep-alive, without the tenfold burst and the faults | 1,699 | 3,041 | 184% | 1 s | 10 ms |
| Handshakes, likewise | 589 | 1,012 | 178% | 1 s | 48 ms |

Shares above 100% arise because the capacity is where hedges first tip the cluster into a miss, while a saturated cluster shares its barriers better.
The first seconds are the worst, while 4,096 apps spend 11 retries each.

## The generator

- Trials after a miss reused apps with spent retry budgets, which understates the capacity. They now get new apps.
- Its lag at the onset of the twofold burst fell from 120 to 6 ms when it grew its descriptor table in advance. The nodes changed in the same run.
- **One process cannot deliver the tenfold burst.** 80,000 goroutines wait, a collection marks for 145 ms, and 20,000 descriptors prevent up to half of the attempts.
  Pausing the collector did not help. Page faults of the growing heap are the probable remainder. That burst needs several load machines.

## The gate's first window

The report skipped 2 s of the burst and then began at a whole second of its timeline, so up to a second after that went unchecked. In the second run above, goodput was 1,295, 868, 984, 2,258 and 3,217
in five such seconds from the onset, so the exact window may have been below 80%. Windows now start within 20 ms of their exact time. The table predates that.
