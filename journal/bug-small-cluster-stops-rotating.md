# One full or down node stopped rotation in a small cluster

**Found by** a review of the documented limits (KB67), and by `disks/full_node_never_collects_missed_deletes`.
With one of 3 nodes killed, `rotate` had not ended after 170 s.

**Cause.** A new group needs majority + 2k members, which is every node of a cluster of 2, 3, 5 or 6. Each had to answer the probe and the pre-copy.
A full node declined groups, although only a rotation raises the watermark that frees its space.

## Fix

- A full node accepts a group, after all other nodes, while it has a quarter of its reserve. It may then hold a second state of the shard during the handover.
- If the group has every node of the roster, one silent member stays a member of the successor, with its old incarnation and disk ID. All others must have the state.

A smaller group would not keep acknowledged writes through k old disks. The same group does: every quorum is unchanged, and the silent node is a member
without the state, which the protocol already allows. It has never opened the new group, so it can have forgotten no vote there. If it restarts, it recovers, and a new disk counts as blank.
It cannot revive its old group with one old disk, because that recovery needs majority + k replies, and one of them names a later group.
The successor is not established without it, so the others keep the predecessor's state.

On 3 real nodes with one killed, `rotate` now took 8 s. `offboard` hid all shards in 8 s, and exited with 2 for [that node's key](bug-stopped-node-keeps-key.md).

**Cost.** While the node is down, the others store two states of each shard. If its disk is old or empty, it still counts towards k after such a rotation.

## What remains

| Case | Why |
|---|---|
| One of 2 nodes is down. | No majority runs, so nothing commits. |
| The node is the only one outside a critical zone. | The group refuses writes until it returns. A successor would accept them for 2.5 s without being able to acknowledge them. |
| The node runs with under a quarter of its reserve. | It would install each successor, and could exhaust its disk. This is open. |
| A node is joining or draining. | The successor may need other members, so the argument above does not apply. |

## The other waits of KB67

A pause of relocation [no longer stops repairs](bug-pause-stops-repairs.md).

An unreachable object still keeps a refill and `node remove` waiting. No node can tell a lost copy from a blocked one.
A refill that ended would report a copy that the node lacks, and `ok-to-stop` would then approve the loss of the last one. The node restores all other copies and becomes ready meanwhile.
A removal that ended would tell the operator to delete a disk that may have the last copy. Writing a lost value's key again ends both waits, and `--lost-shard` accepts the loss for nodes that are down.
The removal is stricter than that argument needs: it also waits for a value that the draining nodes never held, because a page's row has only its least copy count. That has no test.

**Tests.** `TestOneFullNodeStopsNeitherSmallWritesNorRotation`, `TestThreeNodesRotateWhileOneIsDown`, `TestRotationsWithoutOneNodeKeepWritesThroughAnOldDisk` and
`TestEmptyDiskIsReadyOnceItHasEveryReachableCopy` in `internal/sim`. `TestThreeNodesRotateWhileOneHasNoSpace` is expected to fail.
