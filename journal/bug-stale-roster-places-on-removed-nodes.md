# A node with an old roster stored objects only on removed nodes

**Found by** the independent test of the core: `core-stale-roster-write-on-removed-nodes` and `core-stale-worker-relocates-to-removed-nodes`.

**Symptom.** A node missed a `node remove`, and returned while the removed nodes still ran. Writes through it were acknowledged and lost, and its relocations lost old keys.

**Cause.** A drain raises each shard's catalog floor. A write or an import that the floor rejected refreshed its catalog, but proposed the same reference again.
Flushes, relocations and settlements were not compared with the floor at all.

**Fix.** A write or an import stores its value again if its reference lists a draining or removed node. Every swap and settlement has the catalog version from before its
first put, and has no effect below the floor. A worker refuses a view whose floor is above its catalog. Entries of formats 1 and 2 have no version, and apply as before.

**Cost.** A drain or a revocation also rejects the flushes and relocations in progress, which are repeated.

**Tests.** The four tests in `internal/sim` whose names contain `PlacedBeforeADrain`.
