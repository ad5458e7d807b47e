# A write collapse outlasted its overload

**Found by** a load test of 64 real nodes near their capacity, which lost half of their CPU time for 10 s. Nearly every write still missed 25 s later, against A7.

**Cause.** Two relays and the coordinator each propose a slow write, and each repeats it, so leaders and members received about 14 proposals for a write.
Admission did not limit that. Its minimum window is 12 writes for each node and shard, or 768 for each leader, and the congestion signal ignores a few slow peers, such as the leaders.

**Fix.** From 16 nodes on, a small write that took 3 s reduces its shard's window on that node for 4 s, to 1 plus half of the variable part.

64 simulated nodes received 500 writes/s and 500 reads/s, and had under a quarter of their CPU time for 10 s. Five seeds:

| Variant | Successful writes in the first 10 s afterwards | In the next 10 s | Their median, about 200 ms before |
|---|---|---|---|
| Before | 25 to 40% | 23 to 33% | 2,647 to 3,028 ms |
| **The reduced window** | 42 to 62% | 99.5 to 100% | 208 to 238 ms |
| Also one late repeat of a proposal in 200 ms, for each node and shard | 50 to 64% | 99.6 to 100% | 184 to 223 ms |
| Also a reduction from 1.5 s on | 52 to 67% | 99.9 to 100% | 217 to 247 ms |

The last two gain little, and would also act after an ordinary election, so they were left out. A limit on repeats without the reduced window gained nothing.

**What remains** is part of [the open overload bug](bug-overload-collapse.md). If the load pauses and then returns at once, the windows have reopened: 71 to 97% of the writes succeeded from 10 to 20 s later,
against 48 to 84% before. The fix was not measured on real nodes. There, an earlier trial of this rule with three others only raised the timely writes from 0.4 to 5%. Real writers retry and resolve, and the simulated ones do not.

**Cost.** For 4 s after a slow write, a node refuses more of that shard's concurrent writes as `not_attempted`.

**Tests.** `TestWritesRecoverWithinTenSecondsAfterAnOverload` in `internal/sim`, and `TestSlowWriteReducesOnlyItsShardsWindowInALargeCluster` in `internal/protocol/coordinator`.
