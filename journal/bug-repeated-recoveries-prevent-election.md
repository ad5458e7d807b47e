# Repeated recoveries prevented an election on slow disks

**Fixed. Found by** simulating the cold start of a full-size run, in which nearly every machine had a node that was not ready after 30 s.

A recovered member repeated both rounds of its recovery after 4 to 8 s without a leader, because its floor might be out of reach. Each Raise ends an election.
In a group of 33 that is a Raise every 0.2 s, while an election takes three syncs. So a group that missed its first 4 s could stay without a leader indefinitely,
and one such shard delays the readiness of a quarter of 4,096 nodes. A power loss of a large group has the same effect.

A recovered member now sends its Raise only if the Query shows that its floor would fall. The Query ends no term.
`TestLargeGroupElectsALeaderOnSlowDisksAfterAPowerLoss` fails without that.

## Results

`TestColdStart` simulates 1,024 nodes with a tenth of a core and 15 Mbit/s each, a third of them on slow machines. These are single runs of seed 1, with one full page table and no write results.

| Added to every sync | Last first commit, before | After | Last node ready, before | After |
|---|---|---|---|---|
| 300 ms | 22 s | 12 s | 28 s | 16 s |
| 1 s | 5 of 33 shards had none after 90 s | 23 s | One was not after 90 s | 29 s |
| 2 s | Not run | 83 s | Not run | Ten were not after 90 s |

With the write results of the hottest shard and 300 ms, the last node was ready after 29 s before, and after 24 s now. The copy of that state then takes 13 s.

## Wrong guesses

I expected the nodes' polling of a late shard, or the simultaneous copies of all states, to be the cause. Without slow syncs, 2,048 nodes were ready after 11 s, and
1,024 nodes with 1.5% of a core each after 17 s. A simulation of 4,096 nodes with 12 full page tables exceeded 40 GB, and I stopped it.

The real run's cause is still inferred, because its sync times were not recorded. Its 20 nodes on each machine did all verify the checksums of 1 GB on one disk at that time.
