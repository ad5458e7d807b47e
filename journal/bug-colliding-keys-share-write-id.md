# Keys with one hash shared their write IDs

**Found by** the independent test of the core: `core-write-id-shared-by-colliding-keys`.

**Symptom.** Two PUTs with one ID and one value went to keys with equal XXH64. The second got `saved`, and its key stayed absent.

**Cause.** An ID was scoped to its key by that hash, whose collisions are easy to construct.

**Fix.** A command carries a scope from SHA-256. Entries of earlier formats have none, and their results are still found.

**Cost.** 9 bytes and one hash for each write, and one more lookup in memory.

**Tests.** `TestCollidingKeysHaveSeparateWriteIDs` in the simulator.
