# The first node of a grown cluster served alone

**Found by** a review of the recovery rules (KB4), and shown by an independent test of disks, `disks/kb4_first_node_serves_alone`.
A cluster grew from one node to three. Node 0 restarted from a snapshot with its earlier data and cluster file. It served an old
value, and acknowledged a write that the others answered with 404.

**Cause.** Nothing on that node names a peer, and its transport dropped the datagrams of nodes that its roster lacked.

**First fix.** IDs only grow, so a node that was once alone has the lowest ID of every later roster that has it. The next 8 nodes send it a
beacon every 400 ms, with an HMAC under the fixed parts of the cluster file. A node that is alone in its roster waits 1.2 s before it opens
its listeners. It exits with code 78, then or later, at a beacon from an ID that its catalog has never had.

It does not adopt the sender's roster, because an insider with the cluster file could then make it join nodes of their own. Such an
insider can stop a cluster of one with a beacon, as they can with a flood. Unauthenticated traffic as evidence would have given that to anyone.

**Cost.** A cluster of one opens its listeners 1.2 s later. The first node receives up to 20 datagrams of 36 bytes a second.

**What that left.** If no beacon arrives, because the node is cut off or was removed, its files and its input equal those of a real cluster of one
after a restart. No rule can refuse the first and serve the second. It serves old values until a beacon arrives.

The growth cannot leave a mark, because the snapshot precedes it, and clients of plain HTTP carry no state. Two further options were rejected. Asking an operator after
each restart would stop every real cluster of one. Comparing inode numbers would miss block snapshots, and refuse a directory that was only moved.

For the same reason, a single active node that restarts waits for added nodes that have not started (`tools-joining-node-blocks-recovery`):
its disk equals a snapshot from just before they joined. That is an explicit error, which their start or `node recover-without` ends.

An independent check of histories found the same wait with three active nodes and three unstarted ones, directly after the growth from one node.
It needs groups that still have only the first node: after a rotation, the three serve. 744e0c8 has it too, and no fix was tried.

**Fix.** From format 7 on, the server refuses a new node while the cluster has one active node, and names backup and restore. No release has let a drain leave fewer than three,
so a cluster that was created with several nodes never has a roster of one. It sends no beacons. The two waits above now need an upgrade in the middle of a first growth, which the changelog rules out.

Deleting the beacons was the plan, and would have saved about 130 lines. But a cluster that an earlier release grew may still have a snapshot from before, and this program opens it.
The original bug would have returned for them. The cluster file does not say which release created it, so a new cluster of one keeps the wait of 1.2 s too.

**The last case.** In a cluster that an earlier release grew, such a snapshot still served while no beacon reached it. The argument above assumed that an old directory of one node must start unattended, but only
those from before format 7 can precede a growth. The server now refuses such a directory, before it changes it, until the operator passes `--confirm-single-node` once. The raised format version is the record, and a snapshot lacks it.
That costs one manual start at the upgrade of a real cluster of one. It cannot help if an earlier program opens the snapshot.

The exit at a beacon and the wait of 1.2 s are gone, because an insider could use the exit. [One rule for any first nodes](bug-founders-serve-old-values.md) replaced them.

**Tests.** `TestClusterOfOneMovesToALargerClusterOnlyByABackup` and `TestClusterOfTwoGrowsButDoesNotShrink`. For a grown cluster, `TestSingleNodeOfAnEarlierFormatNeedsAConfirmation`, `TestFirstNodeFromBeforeGrowthDoesNotServeAlone`,
`TestGroupOfOneRecoversOnlyWithTheWholeRoster` and `TestOnlyAuthenticBeaconsAreReported`.
