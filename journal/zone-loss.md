# Reads and writes during the loss of a zone

**Problem.** `zone-loss.yaml` cuts off three zones in turn, which are 30, 80 and 150 ms apart. At 64 real nodes, 7,703 reads missed, and one shard stopped for the whole outage of 30 s.

| Cause | Change | Result after it |
|---|---|---|
| A zone had too many members, and its loss tripped the self-health check of every node, which then admitted 4 reads at a time. | [Even shares](zone-shares.md), and one wholly silent zone is left out of the health sample. These two were not measured apart. | Simulated, 48 nodes: 5 of 12 losses missed 1 to 37 reads. |
| For the 1.15 s of the loss timeout, barriers and fetches asked the lost zone first. Hedges used up the repeat budget, so rounds came 400 ms apart. | A zone is suspected as a whole after four overdue peers. | 17 of 18 losses missed none. |
| [Restarted members could not recover](bug-restarts-after-zone-loss.md) before the rotation. | Rotation at any age, and shorter rounds of the draw. | 18 of 18, and 9 of 9 at 256 nodes. |

A wrong guess was that the missed reads waited for elections. The log showed new leaders within 1.4 s, and misses of many keys that nobody was writing.

**Real processes**, on a shared machine, with 2% crashed:

| Run | Reads that missed elsewhere | Slowest write after a loss or a return |
|---|---|---|
| 64 nodes, before the clients knew zones. Invalid: the generator lagged by 223 ms. | 938, in one burst after a return, not traced | 4.6 s |
| 64 nodes | 0 of 399,467 | 2.7 s |
| 48 nodes, an epoch of 20 s, outages of 15 s | 0 of 143,258 | 2.1 s |

256 real nodes were not measured. In the simulator their slowest write took 4.9 s, which leaves little margin: with a majority 150 ms away, candidates start new terms before an election can finish.
