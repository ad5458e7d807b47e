# Hedge storms

## Problem

On 1,024 real nodes at 45% of their packet rate, the onset of a block tripled the client requests for 8 s, and reads missed. A flood cut the goodput to 15%, and the
cluster had not recovered 20 s after its end. Slightly slower answers made every app send three hedges, and an app's own limiter cannot see the sum.

## Method

The `network` cases of `go test -v ./internal/protocol/hedging` give each 20 nodes one packet queue. A read costs 13 packets, a refusal 3, and a connection 7. Latency has a
p99 of 4 times its median, and is correlated within a read. The first second of a fault adds 100 ms. A load is the share of the packet rate that first attempts need, and the
flood's own packets add 40% to it. Warm apps share 16 connection pools, except phones, which are 80 ms away. The previous policy missed 97% of the reads in a block at 50%,
in a first model without pools and with longer queues. That model also collapsed at 25%, so it is harsher than the real run.

## What each rule gains alone

Misses of 18,500 reads in the first 5 s, with one seed:

| Variant | Block at 60%; 70% | Flood at 50%; 55% | Phones at 50% |
|---|---|---|---|
| **Chosen** | 0; 0 | 0; 0 | 0 |
| The previous rounds of 1, 4, 7, 11 and 16 attempts | 15,066; not run | 15,204; not run | 11,860 |
| Early rounds of 1, 2 and 4, not 1, 2 and 3 | 0; 0 | 0; 0, with 1.38 attempts a read against 1.26 | 0 |
| No node declines a hedge | 11,127; 13,751 | 12,331; 14,326 | 0 |
| Nodes decline from 20 ms of queueing, not 10 | 0; 8,178 | 0; 13,566 | 0 |
| An app does not suspend its hedges | 0; 0 | 0; 11,372 | 0 |
| The read limit's target is 20 ms, not 200 | 108; 1,792 | 10,958; 12,511 | 0 |
| That target is 60 ms | 0; 9,447 | 9,619; 13,885 | 0 |

With most other seeds, the flood and the phones collapse at 55%, and with every seed at 60%, where the flood leaves less room than the onset needs. A refusal saves 10 packets and its
retry costs 13 to 20, so refusing first attempts helps only once the apps have spent their 11 retries.

If the first second adds 200 ms, the flood collapses at 50% but not at 45%. With 300 ms, it collapses at 45% and the block at 60%, and lower loads miss up to 2 reads.

After three times a load of 60%, no read misses from 5 s after the end. Without the read limit, 13,293 do.

- Rejected: an app whose hedge was useless doubles its delay. With the previous rounds, 13,779 reads missed instead of 14,403, because an app reads only once in 1.7 s.
- Rejected: each node admits early hedges from a token bucket that its first attempts fill by 0.2. It collapsed at 60%, where the queue delay did not, and at 25% it raised
  p99.9 from 509 to 833 ms. An attacker could also empty every bucket.
- Rejected: early rounds of 1, 2 and 4, although three attempts all fail for 0.17% of the cold reads. They lower the p99.9 of cold phones from 1,058 to 954 ms, but if the first second
  adds 200 ms, a block at 60% misses 9,543 reads instead of none.
- Rejected: a cold client sends three hedges at once, as its p99.9 of 570 ms needed. Phones at 50% then miss about 4,800 reads.
- Rejected: leaving a late node only once another has answered. It changed no result from a collapse to none.
- Repeats no longer count toward the typical demand of the forwarding budget. The model shows no gain, but in the real run 130 attempts a second doubled to a budget of 260 instead of 100.
- A read with an empty retry budget gets a free attempt after 1.2 s. At twice the capacity, that raises the attempts of a read from 1.41 to 2.47, or to 1.79 if two consecutive timeouts withhold it, as chosen.
  With that and a reserve of 4 retries, lost-refusing misses 0 of 35,000 reads instead of 4.

## The price

With 12% of the nodes unresponsive and no congestion, the warm p99.9 of the first 5 s rises from 91 to 233 ms, and that of cold phones from 570 to 1,058 ms.
In a congested onset it is about 900 ms, because a read whose hedge is declined waits until 800 ms.
On 256 real nodes, no read missed, and p99.9 was 836 ms in `flooded-leader.yaml`, and 967 ms for the cold reads of `phones-blocked.yaml`.
