# Simulating 16,384 nodes

## The problem

`TestScale` needed 45 GB for 4,096 nodes. Every simulated node had its own copy of the roster, of every shard's descriptor and of each log entry, and each state had an array with
a copy sequence for every node. The first three are equal on many nodes, and the last was nearly empty.

## Changes

The figures are from one heap profile of 1,024 nodes with two full shards, before the changes. They bound what each change gains there. The changes were not run one by one.

| Change | Heap that it concerns |
|---|---|
| The first processes share the first catalog and roster, copy-on-write. | 511 MB, which grows with the square of the node count |
| They share each descriptor that they learn, and a shard's history of groups grows on demand. | About 50 MB, likewise |
| Simulated disks share equal values. | Up to 1,093 MB |
| Copy sequences are a copy-on-write tree. | 82 MB, likewise. At 16,384 nodes the arrays would take 2.5 GB for each version of the states (calculated). |
| [Packed write results](result-memory.md) | 1,788 MB |

The first four together lowered that run's final heap from 6,113 to 4,441 MiB, and its peak memory from 9.5 to 6.2 GB, although the second run also collected garbage more often.
What remains is mostly log entries and fresh values, which each of 37 members decodes for itself.

## The run

`GOGC=50 GOMEMLIMIT=40GiB go test ./internal/sim -run 'TestScale$' -v -timeout 0 -scale-nodes 16384 -scale-full-shards 2 -scale-phase 2s`, one seed, took 45 minutes and 41 GB.
It has 600,000 reads and 20,000 writes a second. It preceded the packed pages, and the later changes to relays and back-off. A first attempt was ended after 7 minutes, when other work needed the memory.

| Phase of 2 s | Reads, failed | p99.9 | Slowest | Writes, failed | Slowest | Peer requests a second: mean, busiest node |
|---|---|---|---|---|---|---|
| Cold start | 1,191,187, 0 | 347 ms | 646 ms | 36,831, 0 | 0.8 s | 165, 3,882 |
| Normal | 1,190,217, 0 | 84 ms | 178 ms | 37,061, 0 | 0.6 s | 167, 1,140 |
| 10% blocked | 1,186,502, 0 | 282 ms | 930 ms | 35,639, 0 | 1.9 s | 181, 956 |
| 10% flooded | 1,187,951, 0 | 214 ms | 785 ms | 36,179, 0 | 1.7 s | 223, 1,144 |

The test counts a request only once it has ended, so those that were running at the end of a phase are missing.

The same command at `00cef84a`, after [the changes for slow machines](retry-storm.md), took 44 minutes:

| Phase of 2 s | Reads, failed | p99.9 | Slowest | Writes, failed | Slowest | Peer requests a second: mean, busiest node |
|---|---|---|---|---|---|---|
| Cold start | 1,182,756, 1 | 390 ms | 825 ms | 37,590, 0 | 0.4 s | 138, 3,006 |
| Normal | 1,183,929, 0 | 81 ms | 122 ms | 37,441, 0 | 0.6 s | 130, 902 |
| 10% blocked | 1,175,775, 0 | 281 ms | 952 ms | 36,738, 0 | 1.8 s | 131, 844 |
| 10% flooded | 1,178,117, 0 | 224 ms | 703 ms | 37,392, 0 | 1.6 s | 160, 942 |

The failed read is not traced. It had one attempt, and ended before its timeout, so a client would have repeated it.

## What it leaves open

- **A3 is not established.** With the 37 client reads a second, the busiest node had 4.5 to 5.8 times the mean, and 19 times in the cold start. The second run had 5.0 to 5.6, and 17. The gate's window is 10 s and these are 2 s.
  Most of that node's requests are single reads. Probably it was a relay of the hottest keys, which changes every 100 ms, or a member before coordinators knew those keys to be hot. That was not traced.
- A cold start still compares each node with each shard twice. The first 5 s took 61 million events, against 8 million at 4,096 nodes.
- Only 2 of 512 shards had a large state, and it had half of the keys of a real one. So the run says nothing about A6. [maintenance-bytes.md](maintenance-bytes.md#four-times-the-writes) does.
