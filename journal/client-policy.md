# One small policy for independent clients

## Problem

The Go client had 57 constants, a congestion window and seven overload predicates, and the JavaScript client a part of them. They protected a cluster
from one busy client, but the readers are millions of small apps. Each read also went to a new random node, and so paid for a handshake.

[Hedge storms](hedge-storms.md) later replaced the rounds of 1 and 4 attempts, with which all figures here were measured.

## Method

`go test -v ./internal/protocol/hedging` runs the real policy against a model in virtual time: 4,096 nodes and apps, 8,000 reads a second, log-normal
latency, and a fault for 5 s, measured from its onset. All figures below are from that model unless they say otherwise. It has no correlation
between the attempts of a read, which a slow shard would cause. Its limits were set after the design, a little above its results.

With `-seeds 840` and 12% of the nodes failing, none of 100.8 million reads missed 2 s:

| Case, with a median of 23 ms | Reads | Worst p99.9 of any seed |
|---|---|---|
| Warm, silent nodes | 33.6 million | 96 ms |
| Warm, refusing nodes | 33.6 million | 68 ms |
| Cold, silent nodes, 80 ms round trip | 33.6 million | 570 ms |

## The early rounds

Three attempts all fail for 0.17% of the reads, so p99.9 needs four. Warm readers, silent nodes, a median of 23 ms:

| Attempts by round, and least delay | p99.9 | Attempts a read, attacked; calm |
|---|---|---|
| 1, 2, 4; 30 ms | 121 ms | 1.10; 1.04 |
| The same with 2 or 4 deviations instead of 3 | 103 or 133 | 1.19; 1.09 or 1.06; 1.02 |
| The same with half the second delay | 108 | 1.14; 1.04 |
| 1, 3, 4; 30 ms | 98 | 1.21; 1.07 |
| 1, 4; 30 ms | 90 | 1.32; 1.11 |
| **Chosen:** 1, 4; 50 ms | 91 | 1.20; 1.03 |

I expected three hedges at once to cost most. But one long delay fires less often than two short ones. A cold read at 80 ms makes 1.77 handshakes
with one delay of 280 ms, and 2.53 with two of 140, at the same p99.9. Racing two connections from the start would make at least 2.

## Refusals

The first design had one limiter, which each call refilled, and a free attempt every 400 ms. I had accepted its 5 attempts a read in an overload.
`overload.yaml` then showed 10 to 20 times the capacity in attempts, and no recovery. With 5% cold readers at twice the capacity:

| Design | Attempts a read, first 5 s; later | Goodput, later | Misses of 4,800, from 2 s after the end |
|---|---|---|---|
| One limiter | 10.8; 6.2 | 0% | 529 |
| A second, small one for retries, which answers refill | 3.3; 1.6 | 39% | 190 |
| **Chosen:** and a client keeps its nodes if all refuse | 3.3; 1.4 | 66% | 0 |

The onset remains: each app must make 12 attempts once to tell an overload from an attack, where all 12 fail for 1 read in 10^11. A lost shard
empties the limiter, so with 12% of the nodes refusing too, 4 of 35,000 reads of other shards miss. A reserve for first retries made that 2, and was dropped.

## What each rule gains alone

The rows from the limiters to blaming were measured with that reserve, and the others with one limiter.

| Without | Case | Without | With |
|---|---|---|---|
| The estimator | unresponsive-6ms, p99.9 | 293 ms | 58 |
| The least delay of 50 ms (25 instead) | surge, misses of 112,000 | 28,225 | 0 |
| The initial delay (50 ms instead) | cold, handshakes | 4.00 | 1.77 |
| Three hedges in the second round (one instead) | unresponsive-6ms, p99.9 | 454 ms | 58 |
| Larger late rounds | old-list (56% silent), misses of 10,000 | 124 | 0 |
| Longer late rounds | step-100ms, attempts | 2.35 | 1.97 |
| Immediate retries | refusing, p99.9 | 78 ms | 64 |
| The limiter of early hedges | busy-step, attempts | 4.24 | 2.40 |
| The limiter of retries | overload-2x, attempts | 15.99 | 1.41 |
| Free attempts | busy-step, misses of 40,000 | 141 | 0 |
| Their longer interval after a failure | overload-2x, attempts | 5.71 | 1.41 |
| Keeping a node that refuses as a spare | recovery, misses of 4,800 | 158 | 0 |
| `Retry-After` across calls | busy-overload, attempts | 1.14 | 1.05 |
| Blaming a failure only if another node answers | lost-refusing, misses of 35,000 | 192 | 2 |
| Keeping to nodes | calm, handshakes | 0.94 | 0.03 |
| Spare nodes | step-100ms, handshakes | 1.04 | 0.38 |
| Spreading out | busy, load ratio | 242 | 1.5 |
| Leaving a late node | unresponsive-6ms, p99.9 | 452 ms | 58 |
| Suspicion | busy-3-nodes, p99.9 | 604 ms | 71 |
| Cancelling a loss by a prompt answer | busy-40-nodes, load ratio | 1.4 | 1.1 |

The last rule raises the attempts of busy-3-nodes from 1.03 to 1.13. These rules rest on other tests than the matrix:

- The limiters' income from time gives a client its 12 attempts back a minute after an outage.
- Suspecting a node at once after `Retry-After`: without it, a busy client made up to 60 retries in 5,000 reads, over the limit of 50.
- Ending duplicate downloads: four of 1 MiB on one slow link all timed out. My first rule ended those that lagged, but on a fair link none does.
- The upload delay keeps 12 writes of 1 MiB that take 5.5 s at 12 attempts.
- Counting written bytes toward the number of nodes: 12 such writes from real browsers took 1.5 to 2.2 s, against 1.8 to 3.0 s through one node, in six alternate runs on a noisy machine.

## Hedges near saturation

Early hedges can tip a busy cluster into overload, because each app has its own limiter. With 500 reads a second for each node, a surge to 70% of the
capacity has no miss, and one to 80% misses 28%. With rounds of 1, 2 and 4, or with free handshakes, that surge has none. With 100 a second for each node:

| Variant | Misses at 60%, 70% and 80%, of 19,000 to 26,000 |
|---|---|
| The chosen schedule | 804; 2,394; 4,479 |
| No early hedge | 0; 0; 0 |
| Nodes refuse marked early hedges while their mean latency is high | 0; 0; 2,219 |
| Nodes refuse them while their queue exceeds 10 ms | 0; 0; 0 |

A smaller budget for early hedges hardly helped, and raised p99.9 to 478 ms. The last row is the cure, which [hedge storms](hedge-storms.md) builds.

Nodes that drop their excess silently look like an attack. At 1.25 times the capacity, no damping that I tried helps without a price, so none is built:

| Variant | Attempts a read; reads answered | step-1s, misses of 40,000 |
|---|---|---|
| **Chosen** | 8.2; 0% | 0 |
| A free attempt each second | 5.3; 0% | 2 |
| And no early hedge while the retry limiter is low | 2.7; 17% | 750 |

## Real runs

| Run | Result |
|---|---|
| `shiftkv-lab bench`, 3 nodes, three alternate runs on an idle machine | 78,500 to 93,100 reads a second, against 78,600 to 98,300 with the window. The generator uses about 10% more CPU time a read. |
| 60 nodes with TLS, 6 blocked, 80 ms added by a TCP proxy, a new browser context for each read | All 200 reads in Chromium and 193 in Firefox were right within 0.6 s, with 1.36 and 1.98 attempts. |
| 12 concurrent writes of 1 MiB at 100 ms | All saved in 17 of 18 runs. The other saved none, on an overloaded machine. With the nodes confined to two busy cores, 9 of 12 runs had failures, because the nodes timed out. |
| `phones-blocked.yaml` at 64 nodes, on a machine that was short of CPU time | All 8 runs were invalid, and missed 17 to 93% of the reads, also before the attack. Slow answers cause hedges, whose handshakes slow everything further, up to the generator's limit of open files. The previous client, run at the same time as one of them, missed 93% too. |
