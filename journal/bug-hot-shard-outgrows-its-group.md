# In a large cluster, a hot shard outgrows its group

**Open. Found by** a review of [hot shards](hot-shard.md) (KB91), and then measured in the simulator.

Each node has a quarter of a core and 100 Mbit/s. 10% are blocked, and the reads double with distinct keys of one shard. A large state has 140,000 results and 5,833 page rows of 1 KB.
`go test ./internal/sim -v -run BecomesHot -skew-nodes N` runs the first 10 s with that state.

| Nodes | Window | Small state: A3, missed reads | Large state |
|---|---|---|---|
| 256, three seeds | Worst 10 s of 50 | 2.89, none | 2.90, none |
| 1,024 | First 10 s | 3.36, none | 4.44, none |
| 1,024 | Worst 10 s of the next 40 | 3.04, none | 3.07, none |
| 4,096 | First 4 s | 22.7, 38% | 26.0, 46% |

Whether 4,096 nodes recover while the attack lasts was not measured.

**Cause.** Relays forward every key until they have the state. The attack grows with the cluster, and the group hardly does. Saturated members then serve no state either:
at 4,096 nodes, replicas answered at most 4% of the reads. Reads that concentrate on a few members also made the peak after [a cold start](state-transfer.md) (KB90), which was not repeated.

**Failed attempt.** A relay forwarded only its share of 2,000 requests/s for each member, and the coordinators of the other reads stayed with the relays.
At 4,096 nodes, 33% and 40% of the reads still missed. With 768 nodes, groups of 5 and 60,000 results, the misses fell from 47% to 3%, but with a small state they rose from 27% to 38% on one seed.

**Options.** 512 relays need 4.6 GB, which takes the members' links over 10 s. They would have to fetch from each other, or fetch a state without results.

**Test.** `TestShardWithALargeStateBecomesHot` is an expected failure, with an A3 of about 5.
