# A zone with half of the nodes commits small values alone (open)

**Found by** reading the code, during the fix of [copies in one zone](bug-all-copies-in-one-zone.md) (the rest of KB15).

**Symptom.** With zones a, a, a, b and c, a value that is stored in the log is acknowledged while b and c are down.

**Cause.** Such a value has no copies yet, and zone a has a majority of the group.

**Options.** Neither was built.

- Acknowledge only once a member in a second zone has the entry. That saves nothing: losing a majority of a group loses the shard, wherever its entries and copies are.
- Give that zone no majority. A small cluster has too few other nodes. A large one would put half of every group on its few other nodes, which the attacker can block.

Keeping every zone under half of the nodes avoids it.

**Test.** `TestLoggedValueIsSyncedInTwoZones` in `internal/sim`, an expected failure.
