# The cost of one event in a mostly idle node

## Problem

At `3741562` a read's share was 7.7 datagrams, 15 wake-ups and 0.84 syncs. The goal was a quarter less CPU time from making each event cheaper. **It was missed:**
the change that was kept saves a fifth of the context switches, and 2 to 3% of the CPU time, which is about the error of the measurement.

## Method

64 nodes with `GOMAXPROCS=1`, the insider scenario's rates, no attacker, and one shard, so that a barrier has about as many readers as at 256 nodes. The barrier interval was fixed.
The 32-core virtual machine had a load average of 100 to 400. An idle core is dearer to wake, so a quiet machine may show larger gains. That was not measured.

Clusters side by side differed by a quarter in their datagrams alone. So one cluster switched between the variants every half second, in random order, and
each ratio is the median of 11 to 21 rounds. Its standard error is 0.02 to 0.09. The counts are much steadier.

## Options

Each later row includes the timerfd. The code is in the patch of commit `eff6cc8`.

| Variant | Context switches a read | CPU time | Kept |
|---|---|---|---|
| Before | 10.9; 9.6 | 1 | |
| **The loop's timers on a timerfd** | 8.8; 7.6 | 0.97; 0.98 | Yes |
| Raw `preadv2` with `RWF_NOWAIT` | 8.4 | 0.94 | No: the flag does not promise that readahead or an access time never waits for a hung disk |
| `SCHED_BATCH` | 8.4 | 0.93 | No: it helps only where nodes share cores |
| A timer slack of 2 ms | 8.0 | 0.96 | No: a sync would hold the only processor for up to 4 ms |
| `fdatasync` through `io_submit` | 8.4 | 0.94 | No: a kernel worker does the work, uncounted |
| Raw `stat`, `write` and `fdatasync` on the log, which bounds the gain of any design without a hand-off | 7.9 | 0.93 | No: a hung disk stops the process |
| No check that the log exists, and no pacing of requests | 9.1 | 1.00 | No |
| Raw reads, raw log writes, `io_submit` and `SCHED_BATCH` together | 6.8; 6.7 | 0.89; 0.92 | No |

The runtime's sysmon thread sleeps until the earliest Go timer, and stopping that timer does not tell it. So hedges that never fired still woke it. With `GOMAXPROCS=2`, the timerfd
took the switches from 14.7 to 13.1. At saturation on 3 nodes, an operation cost 88.7 µs without it and 88.9 µs with it, over 60 alternations.

It has two side effects. Timers are no longer up to a millisecond late, so there are 3 to 4% more datagrams. And sysmon can now sleep for seconds, during which nothing preempts
a goroutine that makes only raw system calls. The receiver therefore wakes sysmon after a full batch of datagrams. That follows from the runtime's source, and no test showed it.

Wrong guess: huge pages. `MADV_COLLAPSE` of the program and the heap saved 10% once, did not clearly repeat that in two more pairs, and cost about 10 MiB. `MADV_HUGEPAGE` on the heap saved nothing.
`GOGC=400`, and socket deadlines rounded to a second, were tried only side by side, and were within that noise.

## Roofline

One profile with the timerfd, after writes had begun to share their syncs:

| Part | Share |
|---|---|
| `sendmmsg` and `recvmmsg` | 18% |
| The scheduler and `epoll_wait` | 9% |
| TCP reads and writes | 7% |
| Protocol code | 21% |
| The rest of HTTP, with accepts, and 1.4% for pacing | 16% |
| The rest of the transport, and the loop | 13% |
| Pebble gets | 5% |
| sysmon | 3% |
| Garbage collection | 3% |
| The log, with 0.2% for the check that it exists | 2% |

The first three rows are the floor for this number of messages, so a read is at three times that floor. The rest is flat. It costs many times what the same code costs at saturation,
probably because each wake-up finds cold processor caches; cache misses were not counted. Allocation, spread over the rows, is 9%. The remaining lever is fewer datagrams: there were 9.5 a read.
