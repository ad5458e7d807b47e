# Damaged copies survived reads and restarts

**Found by** the independent test of storage: `disks/kb5_damaged_copies_survive_restart` (KB5) and `disks/read_does_not_replace_damaged_copy`.

**Symptom.** On 8 nodes, seven copies of a value were damaged one after another, and the eighth disk was replaced. Every `ok-to-stop` approved, and the value was lost.

**Cause.** From 8 copies on, a start checked no copy. A read did not help: Pebble reports damage as a read error, which the holder answered as "unavailable".
The repair followed only a wrong digest, which only the simulated disk produced.

**Fix.** Each start verifies the checksum of every block, and the node reports itself as refilling until then. That reads only the local disk, whereas checking
digests would make each starting node inspect every page of the cluster. Damage that a start, a read or a compaction finds is [repaired](bug-damaged-block-stops-node.md), and its shards are refilled.
A holder answers a damaged copy as missing. The simulated disk now fails such a read as Pebble does.

Damage that nothing reads while a node keeps running stays until relocation rewrites the value.

**Cost.** A start reads all tables, and `ok-to-stop` waits for that. Only tables with records other than copies delay the start itself.

**Tests.** `TestDamagedCopiesAreReplacedInALargeCluster` in `internal/sim`, and `TestDamagedBlockLosesOnlyItsOwnCopies` in `internal/server/storage`.
