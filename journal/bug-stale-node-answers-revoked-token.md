# A node that was cut off answered a revoked token

**Found by** a review of revocation, and reproduced by the independent test of the access tools (KB32, KB44). The token got the roster, the health, the status and gauges.

**Cause.** These routes fell back on the node's own catalog.

**Fix.** Without a shard, half of the nodes must have no newer catalog, or the caller must create a file on the node. The cost: a node in a minority without shards exports no metrics and no status until then, and each such request reads one more floor. The first version made `status --check` exit with 3 there, and it now exits with 2 again.

**Test.** `TestUnconfirmedTokenGetsOnlyHealth`.
