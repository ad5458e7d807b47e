# A flood stops at the node that receives it

## Problem

At `3741562`, 25 of 256 nodes passed on 5,800 valid reads a second each, and the other nodes' requests rose 6 times.

The figures below are single simulator runs, with independent apps that use the production client policy:
`go test ./internal/sim -v -run 'Flood|Surge|ShardsThatAreDown' -flood-nodes 256 -flood-duration 10s`.

## Arithmetic

A node has r client reads a second, and a read costs c peer requests. If a tenth of the nodes forward k·r further reads, A5 is 1 + k/10,
and A8 is 1 + (k/10)·c/(c + 1). With c = 3.3, the goal of 1.2 allows k = 2.6. So the budget is twice the typical demand, and its floor
is 100 keys a second, which is k = 2.7 at the design load. Large values have a second budget, in bytes. With one currency of 16 KiB a
key, a node would serve 1.5 large values a second, and they would use up the budget of small reads.

A node learns the typical demand from 24 random peers, and only while its own demand is above the floor. That is 48 requests a second on a
flooded node and none at the design load, at any cluster size. Gossip once a second was not built: it needs seconds to follow a surge.

## Budget or fair queueing

The commit "Prototype fair queueing by peer" serves each peer's read requests in turn. For the comparison, every node served 2,500 read
requests a second. 128 nodes, of which 12 get 2,000 reads/s for 6 s:

| | Distinct keys: A8 | p99.9 | One shard: A8 | p99.9 | 45% flooded: p99.9 |
|---|---|---|---|---|---|
| Neither | 5.03 | 768 ms | 4.41 | 1,343 ms | |
| Queueing alone | 5.34 | 551 ms | 4.10 | 318 ms | |
| **Chosen:** the budget alone | 1.25 | 110 ms | 1.33 | 157 ms | 1,309 ms, 1 miss |
| Both | 1.20 | 77 ms | 1.29 | 77 ms | 790 ms |

Queueing bounds nothing, because it serves all that it can. It shortens the tail on saturated nodes. But a real node's queue is its socket buffer,
and a request is mostly paid for once its sender is authenticated. So the next commit removed it. It was not measured on real processes.

## Each rule alone

128 nodes without a limit on processor time:

| Rule | Load | Without | With |
|---|---|---|---|
| The budget | 10% flooded | A5 6.12, A8 4.51 | A5 1.30, A8 1.21 |
| The least active address first, instead of the newest request | 45% flooded | p99 304 ms | 58 ms |
| A reserve for light clients | 10% flooded | Maximum 302 ms | 81 ms |
| The 3/8 quantile instead of the median | 45% flooded | 30.1 peer requests a read | 13.3 |
| No limit on light clients while a third of the nodes are busy (80 nodes) | 45% flooded, a new address for each read | 1 miss in 11,841 | None, for 46.8 requests a read instead of 18.5 |

The last row was a wrong guess at first. I expected a client's attempts to find an unflooded node, but 12 attempts all fail with odds of 7 in 100,000.
Raising the budget before a survey is complete gained nothing in an 8-fold surge. It stays, because a burst of batches would otherwise wait 250 ms whenever one peer is down.

## Honest uneven load

A proxy that uses few nodes looks like a flood. A8 bounds only the sum, so busy nodes share what a tenth of the cluster may have: each survey
adds to a node's shares, and each busy peer in it takes a third away. Below 10 nodes A8 promises nothing, and a small idle cluster has no readers to protect, so
neither has a limit. Writes, scans and imports need a token and have its limits.

## A shard that is down

With 2 of 16 shards down, every node hedged to their 54 members, lost most of those requests, and judged itself impaired. 256 nodes, 86,000 reads of healthy shards:

| | Refusals | Misses | p99.9 |
|---|---|---|---|
| None of the three rules | 149,545 | 154 | 2 s |
| All three | 319 | 0 | 317 ms |
| Without: impairment needs lost pings to random peers | 134,381 | 110 | 2 s |
| Without: requests behind an open breaker leave the repeat budget alone | 263 | 0 | 369 ms |
| Without: a member is suspected only once another has answered | 76 | 0 | 315 ms |

The third rule gained nothing, and was removed.

## Large values

30 nodes with links of 50 MB/s, and 8 concurrent puts of 1 MiB through one of them (`TestLargeValuesDoNotFillALink`). The table has the copies of each value that left the coordinator, and the time.

| | No fault | A tenth down | Round trip of 100 ms |
|---|---|---|---|
| Before | 48, 2.6 s | 63, 2 fail | 81, 3.8 s |
| Two pushes, from whose targets the others fetch; hedges wait for the bytes in transit | 2.3, 0.55 s | 4.0, 1.9 s | 2.0, 2.7 s |
| **Chosen:** also, a target must answer a ping first, and sources outlast a round | 2.0, 0.48 s | 2.0, 0.77 s | 2.0, 2.8 s |

A large get pings too. At 100 ms, a value was fetched 4.5 times before, and at most once now, which takes one round trip longer.

On a machine with saturated disks, an import of 2 GB of copies then wrote 20 GB and did not finish. Rounds now allow 500 ms for the sync, and grow. With syncs of 2 s, a
simulated put sends 31 copies instead of 45. That import was not repeated.

## Real processes

Single shortened runs, each on one 32-core machine:

| Scenario | Nodes | Machine | Result |
|---|---|---|---|
| `flood-large` | 20 | Shared, 41% busy | No miss, A5 1.00, A8 1.23 |
| `flood-one-shard` | 20 | Shared, 41% busy | No miss, A8 1.48. The harness's own reads rose by over half during this short attack. |
| `flood-one-shard`, twice | 40 | Shared, 85 and 96% busy | 2,178 and 19,364 misses, A8 1.67 and 2.04. The second run was invalid. |
| `flood-distinct`, at `c34811f` | 256 | Quiet, but 78% busy | Invalid: 1,347 misses, A5 1.11, A8 1.50 |
| `control`, seed 7340981 | 256 | Shared, 79% busy | Invalid: A10 64.6% |
| The same | 256 | Quiet | Invalid, with a generator lag of 567 ms: A10 97.7% |

**So A10 is not shown on real processes.** That seed now disables 2 of 5 shards, which have 45% of the reads. Such a loss costs 1 of 73,097 healthy reads in the simulator.
The probable cause of the difference is the 1.5 s before the breakers open, in which each failing read holds up to 15 of the generator's connections. I did not confirm that.
