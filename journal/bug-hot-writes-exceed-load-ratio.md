# A shard with most reads and writes exceeds the load ratio

**Open. Found by** a check of [the slots of loaded members](load-ratio.md#a-hot-shard), in the simulator. It occurs with and without that change.

**Symptom.** On 256 nodes, one shard takes 90% of the 9,400 reads and 310 writes a second, from the instant at which a tenth of the nodes are blocked.
A3 of the first 10 s is 3.6 to 6.4, and above 4 on 9 of 12 seeds. In the next 10 s it is above 4 on two. The worst p99.9 of a read was 979 ms. Real nodes were not measured.

**Cause.** Each member receives the shard's 280 entries a second, which alone is over the mean of a node. In the worst runs, two thirds of the busiest member's requests were further keys of the relays' batches.
Relays name their keys when they cannot cache a range, as in [a moving flood](bug-moving-hot-range.md). That the writes cause this here is probable, and was not traced.

**Options.** Those of the moving flood. Nothing was tried.

**Test.** `TestShardWithMostWritesStaysWithinLoadRatio` with `-cost.nodes 256` expects A3 to fail on one of four seeds, and requires that no read misses. It takes up to three minutes.
