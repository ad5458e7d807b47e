# In a large cluster, a hot shard outgrows its group

**Fixed** by [relays that locate keys](hot-shard-relays.md). **Found by** a review of [hot shards](hot-shard.md) (KB91), and then measured in the simulator.

Each node has a quarter of a core and 100 Mbit/s. 10% are blocked, and the reads double with distinct keys of one shard. A large state has 140,000 results and 5,833 page rows of 1 KB.
At `c3d337a`, `go test ./internal/sim -v -run BecomesHot -skew-nodes N` runs the first 10 s with that state. The figures are single runs, before and after [the fix of the replicas' syncs](bug-replica-syncs-fill-member-link.md).

| Nodes | State | Window | Before: A3, missed reads | After |
|---|---|---|---|---|
| 256, three seeds | Large | Worst 10 s of 50 | 2.90, none | Not repeated |
| 1,024 | Large | First 10 s | 4.36, 1 | 3.98, none |
| 4,096 | Small | First 4 s | 22.7, 38% | 17.2, 1 of 1.2 million |
| 4,096 | Large | First 4 s | 26.0, 46% | Not repeated |
| 640 with groups of 5, a ratio close to that of 4,096 | Large | First 10 s | Not measured | 25.2, 47%, with a prototype of the fix |

In the last row, **the shard did not recover while the load lasted**. It missed 91% of its reads. The other shards missed 151 of 229,776.

**Cause.** Relays forward every key until they have the state. The attack grows with the cluster, and the group hardly does. At 4,096 nodes a member's share is 4,000 reads a second.
The hedges of clients, coordinators and relays multiplied that to over 50,000 requests a second within 1.5 s, and the transfers of the state then nearly stopped.
Each rotation selects new relays, which need the state again. Reads that concentrate on a few members also made the peak after [a cold start](state-transfer.md) (KB90), which was not repeated.

## Failed attempts

| Attempt | Result |
|---|---|
| A relay forwards only its share of 2,000 requests/s for each member, and the coordinators of the other reads stay with the relays | At 4,096 nodes, 33% and 40% of the reads still missed. That was before the fix of the syncs. |
| With that fix, a relay has at most its region's share of 100 forwarded reads for each member in progress, and refuses the rest | With 640 nodes and groups of 5, the shard missed 35% of its reads, and under 2% after 8 s. The other shards missed 2,429 reads instead of 151, because retries spent the coordinators' forwarding budgets. |
| Relays are chosen regardless of their memberships, so other shards' rotations do not replace them | The test's A3 fell from 4.55 to 4.05. With 1,024 nodes it did not change. |
| A relayed read hedges after at least 100 ms | No gain |
| A replica that is over one reply behind syncs again instead of forwarding | Longer stalls |

**Options.** The transfers to 512 relays take the members' links about 8 s, so no limit on forwarding alone meets 2 s. Relays would have to fetch from each other, or follow a state without results.

**Test.** `TestHotShardWithAFullState`, which read replicas failed with 85% of the attack's reads missed.
