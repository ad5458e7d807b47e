# Racing connections

## Problem

A new client hedged at 280 and 680 ms. With a tenth of the nodes blocked, 1% of cold reads lose both earlier attempts, so their p99.9 was over 700 ms.
[An earlier race](client-throttle.md) deepened collapses in the model.

## Design

An attempt without a TCP connection after 150 ms dials three more nodes. Only the first to connect gets TLS and the request. The first round restarts when the connection opens.
A call races once, and not after a declined hedge, two failures or a call without an answer, nor while it is throttled.

## The model

Misses of 18,500 reads, as means of 1 to 5 seeds. The blocked phones are near a tipping point, so single seeds vary from 130 to 4,700. The rows were measured as the design changed, so other rules differ a little.

| Variant | Cold p99.9 at 2; 80 ms | Phones at 60% load | Flood at 70% |
|---|---|---|---|
| No race | 778; 1,060 ms | 324 | 8,500 |
| After 100 ms, for every attempt | 170; 409 | 553 | 15,400 |
| After 100 ms, once for each call | 170; 409 | 320 to 3,400 | 13,200 |
| After 150 ms, once, with the racers counted as attempts | 219; 463 | 2,800 | 10,100 |
| **Also restarting the round at the connection** | 219; 458 | **0** | 9,650 |
| **Chosen:** racers are not counted | 219; 459 | 0 | 10,400 |

The restart is what wins. A slow SYN shows distance or a queue to a client without history, so a cold phone makes 1.00 handshakes instead of 1.16, or 1.29 without a race.
Counting the racers left phones at 150 ms with 7,000 misses, against 2,200, and 5,600 without a race. **A flood at 70% remains a fifth worse,** where half of the reads miss either way.
With 100 ms, the race also fired on a full link's queue, and `slow-link-recovery` collapsed.

## Real nodes

`insider.yaml` on 256 nodes and 32 cores, with an attack of 35 s, in alternate runs. About 16,400 of the 27,000 cold reads were during the attack. The later commit has all client changes.

| Seed | Cold p99.9 before | After |
|---|---|---|
| 1 | 6,717 ms, invalid: the host took 44% | 8,782 ms, invalid: 26% |
| 2 | 811 ms, invalid: 85 ms of lag | **246 ms** |
| 3 | 811 ms, invalid: 218 ms of lag | **297 ms** |

**Wrong guess:** I took a SYN for free. A saturated node's accept queue is full, so it drops SYNs, every read races, and the racers keep the queue full. The model has no such queue.
With a handshake for each read at ten times the capacity, the clients dialed 17 to 22 times the capacity instead of 13 to 14, and [goodput fell](client-stalls.md#real-nodes).
So a client whose last call had no answer does not race. On 32 nodes that cut the races of such a burst from 12,400 to 2,900 and 3,800. Its effect on goodput is not established,
because that machine was busy, and the old client too ranged from 0 to 490 reads a second. Also excluding a client with another overdue call made three cases of the model miss reads.

## Browsers

`fetch` cannot race connections. A spare costs a whole handshake and a probe, and a distant reader always opens it.

| Spares after 150 ms | Cold p99.9 at 2; 80 ms | Phones' misses at 50%; 55% load |
|---|---|---|
| None | 778; 971 ms | 0; 24 |
| **One, for a client's first read** | 441; 820 | 16; 33 |
| Two | 346; not run | 25; 115 |
| Three | 344; 801 | 30; 882 |
