# The first node of a grown cluster served alone

**Found by** a review of the recovery rules (KB4), and shown by an independent test of disks, `disks/kb4_first_node_serves_alone`.
A cluster grew from one node to three. Node 0 restarted from a snapshot with its earlier data and cluster file. It served an old
value, and acknowledged a write that the others answered with 404.

**Cause.** Nothing on that node names a peer, and its transport dropped the datagrams of nodes that its roster lacked.

**Fix.** IDs only grow, so a node that was once alone has the lowest ID of every later roster that has it. The next 8 nodes send it a
beacon every 400 ms, with an HMAC under the fixed parts of the cluster file. A node that is alone in its roster waits 1.2 s before it opens
its listeners. It exits with code 78, then or later, at a beacon from an ID that its catalog has never had.

It does not adopt the sender's roster, because an insider with the cluster file could then make it join nodes of their own. Such an
insider can stop a cluster of one with a beacon, as they can with a flood. Unauthenticated traffic as evidence would have given that to anyone.

**Cost.** A cluster of one opens its listeners 1.2 s later. The first node receives up to 20 datagrams of 36 bytes a second.

**What remains.** If no beacon arrives, because the node is cut off or was removed, its files and its input equal those of a real cluster of one
after a restart. No rule can refuse the first and serve the second. It serves old values until a beacon arrives.

The growth cannot leave a mark, because the snapshot precedes it, and clients of plain HTTP carry no state. Two further options were rejected. Asking an operator after
each restart would stop every real cluster of one. Comparing inode numbers would miss block snapshots, and refuse a directory that was only moved.

For the same reason, a single active node that restarts waits for added nodes that have not started (`tools-joining-node-blocks-recovery`):
its disk equals a snapshot from just before they joined. That is an explicit error, which their start or `node recover-without` ends.

An independent check of histories found the same wait with three active nodes and three unstarted ones, directly after the growth from one node.
It needs groups that still have only the first node: after a rotation, the three serve. 744e0c8 has it too, and no fix was tried.

**Tests.** `TestFirstNodeFromBeforeGrowthDoesNotServeAlone` in `cmd/shiftkv`, and `TestOnlyAuthenticBeaconsAreReported`.
`TestIsolatedFirstNodeFromBeforeGrowthServesNoOldValue`, `TestSingleActiveNodeServesAfterARestartWhileAnAddedNodeIsUnstarted` and `TestGrownClusterServesAfterARestartWhileAddedNodesAreUnstarted` are the expected failures of what remains.
