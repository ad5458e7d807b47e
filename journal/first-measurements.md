# First measurements, and the baseline

**The baseline for all later comparisons is commit `c69bd01`.** It is the first at which `scenarios/insider.yaml` passed
on three seeds and `scenarios/control.yaml` passed.

All runs: 256 node processes and the load generator on one 32-core AMD EPYC virtual machine with one disk, 100,000 keys,
9,400 reads/s and 310 writes/s, 25 nodes blocked and 5 down for 120 s. Builds and tests ran beside them at a low priority.

| At `c69bd01` | Reads | Misses | p99.9, worst 5 s | Load ratio | Writes within 5 s | Peak memory |
|---|---|---|---|---|---|---|
| Seed 1 | 1,853,075 | 0 | 264 ms | 2.15 | 100% | 72.1 MiB |
| Seed 2 | 1,879,822 | 0 | 391 ms | 2.33 | 100% | 72.7 MiB |
| Seed 3 | 1,862,015 | 0 | 430 ms | 2.29 | 100% | 73.9 MiB |

In the control the attacker's 25 nodes broke two groups. 220,116 of the 221,953 reads of those shards ended in an explicit
error, 99.93% of the other reads were answered in time, and no answer was wrong. The nodes used 14 to 17 cores, and a
read cost 3.5 to 4.3 peer requests.

## The runs that failed before it

| Run | Result | Cause | Fix |
|---|---|---|---|
| The first two | The load generator fell behind for good | Too many wake-ups and syncs, and the generator competed with 256 nodes | `journal/pacing.md`, and a lower priority for the nodes |
| Insider | 16 misses, 90.8 MiB | A write on a minority blocked its readers while the disk stalled | `journal/read-barrier.md` |
| Insider | 95.6 MiB | A 16 MiB cache, and 8 MiB of the harness's own code in each node | An 8 MiB cache; a lab node unmaps those pages |
| Insider | 84.3 MiB | A garbage collection target of 50% | 20% |
| Insider | The generator collapsed before the attack | Another job took the processors, and the client's hedges then sustained the overload | `journal/overload.md` |
| Control, twice | The generator ran out of connections; in the second run the healthy shards missed 88% | Each read of a lost shard made eleven attempts | `journal/overload.md` |

A heap profile at 88 MiB resident showed 26 MiB live: 10 for the cache and 7 for Pebble. About 27 MiB of a lab node's
resident set is the program's own pages, which all nodes share. A production node maps about 20.
