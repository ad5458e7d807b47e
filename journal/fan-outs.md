# Requests to all nodes

## Problem

[Scrapes kept a partitioned cluster down](bug-scrapes-sustain-outage.md), because each made every node sync and open TLS streams. No test had scraped a cluster during a fault.
Once the simulator did, it showed more of the kind. Roster polls repeated their request to every silent node four times a second. A confirmation went on to all shards.
Every `status --check` probed every node, and a poll could not reach more than 8,192.

## Confirming a token without a shard

The old rule was that half of the nodes answer, and none has a newer catalog.

| Option | Verdict |
|---|---|
| Ask all nodes, without the probes | It ends the outage at 256 nodes, but a scrape interval still costs n² messages. |
| Copy a proof between nodes, like a lease | It costs nothing, but a node that was just cut off would answer a revoked token for 30 s. Not built. |
| One node polls for all that wait | It is exact, but a scrape still reaches every node, and an insider can block that one. Not built. |
| Half of a random sample | A large minority wins every other sample, and the caller can retry. |
| So much of a sample that any minority fails | Chosen. |

The sample has 128 nodes. Its quorum is the least that a minority reaches with odds below 10^-9: exactly half up to 128 nodes, 88 at 256, and 98 at 4,096. The price is that a large cluster
with no shard and between 50 and 77% of its nodes needs the file on the node for status and metrics. `node recover-without` must work there, so it still asks every node.

## Health

A list of every node's health needs a message from each, but no work. So a report is from memory, and each node probes on its own timer. Probing a sample of 32 for each check
was rejected by calculation: checks through all of 256 nodes would still make over 1,000 handshakes a second. Repeating a failed probe on request was rejected too, because overload fails probes.
Decisions to stop or remove a node keep new probes, and so do clusters of up to 32 nodes.

## One mechanism for the rest

`rpc.FanOut` starts with 32 credits, gains 8 every 250 ms and 4 for each reply, and pays one for each request. Its rounds grow with the roster, so a pass takes 4 s at any large size.
Exponential backoff for each peer was the alternative. It would slow small clusters, and still ask all n nodes from a node that is cut off.
The first version paced every first request, which made a healthy collection from 4,096 nodes take 4 s. Each reply now starts the next request, unless a quorum ends the fan-out.

## Figures

These are means for each node and second, of messages in both directions, in an idle cluster. Every node is scraped, and four run `status --check`, every 15 s. The changes were measured only together.

| Simulated, 30 s into a partition in four parts | Messages | Syncs | Handshakes |
|---|---|---|---|
| Before, 128 nodes | 533 | 3.6 | 11.8 |
| Before, 512 nodes | 818 | 13.5 | 44.2 |
| After, 128 nodes | 273 | 0.02 | 0.08 |
| After, 512 nodes | 251 | 0.03 | 0.09 |

Requests for reports fell from 289 to under 10 at 512 nodes, and those for leases from 132 to 54, although the latter now include the samples.

| `go test ./internal/protocol/lease -run Every -v -nodes N` | Shortest lease at 4,096 and 16,384 nodes | Messages a node and second |
|---|---|---|
| No fault | 14.9 s, 13.9 s | 2.0, 2.0 |
| 10% down, with the system shard | 8.9 s, 8.5 s | 4.6, 5.1 |
| 50% down, with the system shard | 6.5 s, 6.0 s | 4.7, 5.4 |
| 67% down, system shard up | 7.9 s, 6.9 s | 3.9, 4.4 |

The slow start costs a poll about 1 s: with half of 4,096 nodes down, the shortest lease was 9.1 s before. The 5.1 exceeds that test's limit of 5. Fewer polls would meet it, but shorten the leases further.

## What remains

- A partition still raised an idle node's 20 messages a second to about 250. [The load of a partition](groups-without-majority.md) continues from there, and makes the polls faster.
- A cold start still compares every node with every shard twice, and each comparison can need its own barrier.
- A `status` costs its node n messages, so running it on every node costs n² of them.
