# Pacing barriers and appends

## The problem

The first run of 256 nodes on a 32-core virtual machine did not keep its schedule. The load generator fell behind, ran out
of file descriptors, and never recovered. The nodes used 17 cores for 110,000 datagrams a second, 150 µs each. `perf`
put the largest share in the kernel's wake-up path. The disk was the other limit: 256 processes that only append and sync
reach 12,000 to 15,000 syncs a second on it, and 310 writes a second need 310 × (16 copies + 27 logs) = 13,300.

So the levers are the number of barriers, each 14 round trips, and the number of append batches, each 27 syncs.

## Options

Single runs of the insider scenario with 20,000 keys, on a machine that was shared with other jobs.

| Barrier interval | Append interval | Barriers/s | Peer requests/s | Datagrams/s, in and out | Kept the schedule |
|---|---|---|---|---|---|
| 13 ms | none | 1,200 | 58,000 to 63,000 | 205,000 to 240,000 | no |
| 24 ms | 48 ms | 845 | 44,000 to 46,000 | 179,000 to 194,000 | yes |

The second run also gave the nodes a lower priority than the load generator, so its last column is not the pacing's
alone. `journal/ablations.md` has each kind of pacing alone, from the simulator.

## Choice

Both intervals grow with the number of members that a round costs, so a group of 3 has practically none. An idle group
starts at once. The price is latency in large busy groups: the median read takes 16 to 30 ms, and a write about 50 ms.

A barrier that has had to hedge asks more members from then on (`journal/probing.md`). Its interval grows with that
count, so that the requests a second stay the same.

Not tried: choosing the member by key instead of by time slot. It would raise the members' cache hit rate, and undo the
sharing of barriers.
