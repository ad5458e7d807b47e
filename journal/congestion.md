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
