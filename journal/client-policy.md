# One small policy for independent clients

## Problem

The Go client had 57 constants, a congestion window and seven overload predicates, and the JavaScript client a part of them. They protected a cluster
from one busy client, but the readers are millions of small apps. Each read also went to a new random node, and so paid for a handshake.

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

## What each rule gains alone

| Without | Case | Without | With |
|---|---|---|---|
| The estimator | silent-6ms, p99.9 | 293 ms | 58 |
| The least delay of 50 ms (25 instead) | surge, misses of 112,000 | 28,225 | 0 |
| The initial delay (50 ms instead) | cold, handshakes | 4.00 | 1.77 |
| Three hedges in the second round (one instead) | silent-6ms, p99.9 | 454 ms | 58 |
| Larger late rounds | old-list (56% silent), misses of 10,000 | 124 | 0 |
| Longer late rounds | step-100ms, attempts | 2.35 | 1.97 |
| Immediate retries | refusing, p99.9 | 78 ms | 64 |
| The limiter | recovery, misses of 16,000 | 11,850 | 0 |
| Its free attempts | busy-step, misses of 40,000 | 1,015 | 0 |
| Its income from time | step-1s, misses of 40,000 | 2 | 0 |
| `Retry-After` across calls | busy-overload, attempts; answers of a possible 32,000 | 4.54; 13,499 | 1.04; 30,821 |
| Blaming a failure only if another node answers | lost-shard, p99.9 | 860 ms | 57 |
| Keeping to nodes | calm, handshakes | 0.94 | 0.03 |
| Spare nodes | step-100ms, handshakes | 1.04 | 0.38 |
| Spreading out | busy, load ratio | 242 | 1.5 |
| Leaving a late node | silent-6ms, p99.9 | 452 ms | 58 |
| Suspicion | busy-3-nodes, p99.9 | 604 ms | 71 |
| Cancelling a loss by a prompt answer | busy-40-nodes, load ratio | 1.4 | 1.1 |

The last rule raises the attempts of busy-3-nodes from 1.03 to 1.13. The model has no value sizes, so these rest on the clients' own tests:

- Leaving a node at once after `Retry-After`: without it, a busy client made up to 60 retries in 5,000 reads, over the limit of 50.
- Ending duplicate downloads: four of 1 MiB on one slow link all timed out. My first rule ended those that lagged, but on a fair link none does.
- The upload delay keeps 12 writes of 1 MiB that take 5.5 s at 12 attempts.
- Counting written bytes toward the number of nodes: 12 such writes from real browsers took 1.5 to 2.2 s, against 1.8 to 3.0 s through one node, in six alternate runs on a noisy machine.

## What remains: hedges near saturation

Early hedges can tip a busy cluster into overload, because each app has its own limiter. With 500 reads a second for each node, a surge to 70% of the
capacity has no miss, and one to 80% misses 28%. With rounds of 1, 2 and 4, or with free handshakes, that surge has none. With 100 a second for each node:

| Variant | Misses at 60%, 70% and 80%, of 19,000 to 26,000 |
|---|---|
| The chosen schedule | 804; 2,394; 4,479 |
| No early hedge | 0; 0; 0 |
| Nodes refuse marked early hedges while their mean latency is high | 0; 0; 2,219 |
| Nodes refuse them while their queue exceeds 10 ms | 0; 0; 0 |

A smaller budget for early hedges hardly helped, and raised p99.9 to 478 ms. The last row is the cure, and is not built: a real node's queue is in its peers, so it
lacks such an immediate signal. At twice the capacity, independent apps make 5.3 attempts a read, and the refusals leave 23% of the capacity as goodput.

## Real runs

| Run | Result |
|---|---|
| `shiftkv-lab bench`, 3 nodes, three alternate runs on an idle machine | 78,500 to 93,100 reads a second, against 78,600 to 98,300 with the window. The generator uses about 10% more CPU time a read. |
| 60 nodes with TLS, 6 blocked, 80 ms added by a TCP proxy, a new browser context for each read | All 200 reads in Chromium and 193 in Firefox were right within 0.6 s, with 1.36 and 1.98 attempts. |
| 12 concurrent writes of 1 MiB at 100 ms | All saved in 17 of 18 runs. The other saved none, on an overloaded machine. With the nodes confined to two busy cores, 9 of 12 runs had failures, because the nodes timed out. |
