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

## Every fan-out and its bound

| Fan-out | Trigger | Bound |
|---|---|---|
| Token confirmation | A scrape, or any other request with a token | One shard, and at most 9 if shards do not answer. If none does, health routes ask 128 active peers. After those have fallen far short, they ask 24 of the silent ones until one answers. |
| Permits of a [rate limit](../docs/access.md#rate-limits) | A write with a limited token | One request at a time from each node. A keeper delays the nodes that it has refused, so that it gets about 400 requests a second at most. |
| Lookup of an unknown token | Anyone | 3 reads of the system shard a second on each node, and about 3,000 in the whole cluster |
| Node reports | `status`, `upgrade`, and node changes | One request to each node, which answers from memory. A node runs two collections at a time. |
| Traffic reports | `top` | One request to each node, which answers from memory with at most 32 items. A node runs one collection at a time. |
| Probes of the disk, of TCP and of full-size datagrams | A timer on each node, and node changes. With up to 32 nodes, `status` replaces the timer. | One sync, two to four TLS handshakes and one or two large pings for each node, every 30 to 60 s |
| Probes of public URLs | A timer on each node, and `status` | Each node asks its successor every 20 to 40 s, and `status` asks 32 nodes. A failed probe is not repeated. |
| Repeats of an administrative request | An error, or a lost probe of its URL. Latency alone is none. | 5 copies in one attempt, and attempts back off to one every 2 s |
| Survey of all shards | `status`, and scrapes | Scrapes start one every 5 s in the whole cluster. |
| Roster poll for a lease | The system shard gives no lease for 15 s. | The whole cluster starts 5 a second. Each ends at half of the roster. Once the leases have expired, it starts one in 4 s, unless a group with a majority needs a lease. |
| Read of the system shard for a lease | A lease has nearly expired, a group lacks one, or the roster has changed. | The whole cluster starts 160 a second. |
| Comparison of copy sequences | A start, and a timer | Every shard twice after a start, 8 at a time, and then a request every 3 s at most. Retries back off with the cluster's size. |
| Refill | An empty, old or damaged disk | A request for each 32 pages, and 2,000 pages a second. The refilling nodes [share the inspections](../docs/protocol.md#refill). |
| Announcement of a stop | A SIGTERM | Each node once, through `rpc.FanOut`, for at most 2 s |
| Readiness | A start | 32 shards, one at a time |
| Directory refresh | A shard does not answer. | 2 peers a second, after a burst of 20 |
| Absences | Each epoch | 4 neighbours |
| Distances | A start, a change of the roster, or a peer that seems to have moved | 32 pings a second, and fewer without replies. |
| Free space | A node leads a shard with changes, or retains values. | 12 nodes every 5 s if its own disk is nearly full, and otherwise every 5 s for each 32 nodes |
| Polls for watches | A timer on each node with a follower | 4 a second for each bundle, and twice that after two silent relays. A relay asks each shard at most 8 times a second. |
| Health, demand and clocks | Losses, load or a timer | Samples of 24 or 37 peers |
| Elections, barriers and recovery | A group loses its leader. | The group. The recovery of a group of one asks its whole roster. |
| Confirmation of a later state | A group has a successor. | One request a second from each old member, until a new member has replied |
| Probes for a majority | No majority answers a member's barrier or campaign. | About one request a second from each member, instead of its barriers and campaigns |
| Listing, the change feed, imports and revocation | A request with a token | Each shard |
| Reset, salvage and `node recover-without` | An administrator | Each node, through `rpc.FanOut` |

## What remains

- A partition still raised an idle node's 20 messages a second to about 250. [The load of a partition](groups-without-majority.md) continues from there, and makes the polls faster.
- A cold start still compares every node with every shard twice, and each comparison can need its own barrier.
- A `status` costs its node n messages, so running it on every node costs n² of them.
