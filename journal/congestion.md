# Congestion in the network

## Problem

1,024 nodes on 50 machines saturated their network during a flood, and stayed saturated after it. Peer requests that were
not reads rose from 90 to 350 a second for each node.

The simulator reproduces it with 256 nodes, 8 shards, the full-scale rates for each node, and a fixed delay and loss on
every link. There were two causes. Elections and early rotations were not among them: at most one of each in 10 s.

1. Every latency estimate has a maximum, such as 250 ms for a round trip, so that a few flooded peers cannot slow the
   hedges. Once all peers exceed it, every request repeats.
2. A leader recognized a repeated proposal only while it was pending, and only from the same node. A hedge that crossed
   its result, the second relay and the direct attempt each appended the value again, for every member.

## Changes

Datagrams that a node sends each second, once the congestion has lasted 5 s or more. The normal figure is about 270.
Each row includes those above it.

| Change | 150 ms, 3% loss | 400 ms, 5% | 400 ms, 25% | 900 ms, 10% |
|---|---|---|---|---|
| None | 251 | 946 | 511 | 612 |
| Each round of a race adds the backoff | 215 | 622 | 331 | 301 |
| So do heartbeats, elections, wake notices, the reorder buffer, surveys and write relays | 197 | 375 | 240 | 224 |
| So does the loss timeout, and a proposal is appended once | 187 | 218 | 185 | 105 |

The backoff is twice the queueing in the lower quartile of the round trips to 8 distinct peers. A higher maximum for the
estimates would be simpler, but one slow reply of a flooded peer would then delay the hedges to all others.

## What remains

A node needs several seconds of samples. In the first 5 s it sends 300 to 370 datagrams a second at 400 ms or more
(before: 510 to 690).

## Datagrams without congestion

64 simulated nodes, 2 shards of 780,000 keys with a full `recent`, 37 reads/s and 1.2 writes/s a node, over 30 s. Paged values
are inline here, so a real read adds up to 2 datagrams for its value.

| Purpose | Datagrams a second from each node |
|---|---|
| Barriers | 112 |
| Reads and their replies | 72 |
| Flushes | 36 |
| Lookups in pages | 34 |
| Appends | 25 |
| Settlements | 12 |
| Fetches of pages and values | 9 |
| All | 313 |

One popular key used to cause the fetch of its whole page. Caching the result of each lookup lowers the total to 305, and the bytes
from 115 to 107 KB/s.

On real machines the readers' p99 doubled while many shards rotated. A transfer at 6 MB/s is 4,800 datagrams a second, a third of the
normal traffic of a machine with 20 nodes. The limit is now 3 MB/s. The effect on the p99 has not been measured.
