# Maintenance traffic exceeds the limit of A6 (open)

**Found by** the measurements in [maintenance bytes](maintenance-bytes.md).

**Symptom.** A6 allows a node of 4,096 to receive 300 KB/s for maintenance. Two loads exceed that:

- At 20,000 writes/s, four times the normal rate, the mean node receives 363 KB/s with Zipf writes and 496 with uniform ones, in the simulator.
- At the normal rate, once uniform writes have filled `recent`, the busiest node receives 280 to 330 KB/s over 10 minutes, and at least 370 over two (calculated).

The runs on 4,096 real nodes began with an empty `recent`, so they show neither.

**Cause.** Flushes, copies and relocation reach all nodes evenly, and alone take 293 KB/s at four times the writes. Groups are drawn at random, so the busiest node gets 1.8 times the mean number of states in 10 minutes.

**Options.** [Those for the higher rate](maintenance-bytes.md#what-would-meet-the-gate) and [those for the busiest node](maintenance-bytes.md#states-at-the-busiest-node) are not built. More nodes lower the traffic of each, and so does a longer epoch, which lengthens the exposure.

A later review built none of them: the small ones weaken the digests, the copies or the random draw, and the others change the rules of durability.
[Moving the offload from the leader](value-offload-worker.md) relieves one link, and lowers no node's received bytes.

**Test.** The expected failure `TestMaintenanceTrafficMeetsA6` uses the calculation of `shiftkv plan`, which gives 506 and 332 KB/s. It follows the real encodings and defaults, but takes the ratio of 1.8 from the model, so it would not notice a more even draw.
