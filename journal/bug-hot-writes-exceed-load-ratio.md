# A shard with most reads and writes exceeded the load ratio

**Found by** a check of [the slots of loaded members](load-ratio.md#a-hot-shard), in the simulator.

**Symptom.** On 256 nodes, one shard takes 90% of the 9,400 reads and 310 writes a second, from the instant at which a tenth of the nodes are blocked.
A3 of the first 10 s was 3.6 to 6.4, and above 4 on 9 of 12 seeds. Real nodes were not measured.

**Cause.** Each member receives the shard's 280 entries a second, which alone is over the mean of a node. The excess was named keys, from a loop.
A member above its byte budget cut an update short at 2 KB, which is two fresh values. The relay then dropped its whole range, and fetched it twice, which exceeded the budget again.
Members also disagreed on the split keys, because those counted fresh values, and a member could be a relay too.

**Fix.** [The rules for ranges](range-spans.md), which has the figures, and [an offload that spares the leader](value-offload-worker.md).

**Tests.** `TestShardWithMostWritesStaysWithinLoadRatio` with `-cost.nodes 256`, which takes about two minutes. `TestFullUpdateShrinksTheRange` and `TestSplitKeysIgnoreFreshValues`.
