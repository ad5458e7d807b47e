# Added nodes that never started counted in the quorums of the lease and the fence

Fixed. Found by a review of `internal/protocol/fence` against docs/nodes.md.

**Symptom.** With more unstarted than running nodes, the reset of a shard was refused. If the system shard was unavailable for 30 s too, every data shard gave an explicit error.

**Cause.** Both quorums were fractions of the whole roster.

**Why only leaving those nodes out is unsafe.** A fence must intersect the lease quorum of every catalog since the lost group was drawn. Take 5 active and 20 joining nodes, and cut off 3 of the 5.
They renew their leases from the catalog that they have. The 20 then join, and confirm a fence without those 3, so the old group serves beside the new one.

**Fix.** An addition stores a record for the node, and its first join deletes it. The tombstone dates the join, which the node's own record cannot, because each edit changes its version.
Both quorums count only nodes that have joined. The fence counts a node as retained only if it joined before the lost group was drawn.
A node whose catalog is older than its cluster file does not poll, because it cannot tell who has joined.

**Cost.** After each first join, every node renews its lease from the system shard. A group that was drawn before a join needs more of the earlier nodes for its reset.
Nodes that an earlier format added count from their addition.

**Tests.** `TestUnstartedNodesDoNotCountForTheLease`, `TestUnstartedNodesDoNotCountForTheFence` and `TestNodesThatJoinedLaterDoNotFenceTheEarlierVoters` in `internal/sim`, and `TestOnlyAFirstJoinIsRecorded`.
