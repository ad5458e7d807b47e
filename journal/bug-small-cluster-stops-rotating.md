# One full or down node stops rotation in a small cluster

**Found by** a review of the documented limits (KB67), and by `disks/full_node_never_collects_missed_deletes`.

**Cause.** A new group needs majority + 2k members, which is every node of a cluster of 2, 3, 5 or 6. A full node declined groups,
although only a rotation raises the watermark that frees its space.

**Fix.** A full node accepts a group, after all other nodes, while it has a quarter of its reserve. It may then hold a second state of the shard during the handover.

**Open.** A node that is down or below that quarter still stops rotation there. Rotating without it was not tried: a smaller group would not keep
acknowledged writes through k old disks. Two more waits of KB67 are unchanged. A removal waits for an unreachable object, which it
would otherwise lose, and a pause of relocation also pauses repairs.

**Tests.** `TestOneFullNodeStopsNeitherSmallWritesNorRotation` in `internal/sim`. `TestThreeNodesRotateWhileOneIsDown` is expected to fail.
