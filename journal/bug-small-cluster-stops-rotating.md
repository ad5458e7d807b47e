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

## Cases that the first fix left

| Case | Fix |
|---|---|
| The silent member is the only one outside a critical zone. | It stays a member too. The successor's leader refuses writes until it answers, instead of accepting them for its first 2.5 s. |
| A node is joining or draining. | Only active nodes count. The argument above needs a successor of full size and a known incarnation, not the same members. |
| The node that has just joined is down. | After 5 s, the group rotates at its current size. |
| A member has under a quarter of its reserve. | If the successor needs every node, it accepts while 16 MiB would remain after a second state of each of its groups. Accepting without that check could exhaust its disk. |

On real processes, `rotate` timed out with a full node, a lost zone, a join and a drain, and now ends in each. Twelve rotations with 3,600 small writes took 1 MiB of the full node's 24.

## A running member that declines

A member with a hung disk or no space for a second state answered the leader, so it was not retained: it would have installed the state anyway. During a drain, a remaining node that was down and no member had no known incarnation.

After 5 s of such probes, the successor now keeps the member that declines, or a draining member in place of the missing node. The argument is that for a silent member, which may be running too.
The member protects its own disk: it installs nothing until it would accept a probe. It releases its old state one rotation later, and the rising watermark frees its superseded copies.
A restarted process has seen no probe, so it only checks that the state fits.

Such a member acknowledges no entry, so the crash of another would have stopped writes that succeeded before. It therefore installs, if the state fits at all, once a request has waited 2.5 s without a commit.
The first version installed at every wake notice. Reads of an idle group send those too, and the test found the second state in the first epoch.

On real processes, one of three groups still did not rotate past a hung disk: that node led it, and appends a seal only after its own sync. No member of an idle group expected a commit, so none replaced it, in a cluster of any size.
A leader whose seal has waited 5 s now sends a wake notice (`TestIdleGroupRotatesWhileItsLeaderHasAHungDisk`).

**Cost.** Each such rotation is 5 s late. The member is inactive, so `ok-to-stop` refuses other nodes, and a second fault delays writes until it has installed the state, which took about 7 s on real processes.
An older program would install at once, so this starts with format 8.

## What remains

| Case | Why |
|---|---|
| One of 2 nodes is down. | No majority runs, so nothing commits. |
| The node that declines is outside a critical zone. | Without the state it could confirm no delete, and deletes are what frees its space. The first version excepted only the sole outside member. An independent test then killed the other of two, and deletes failed for 15 s: they committed, so nothing made the full member install (`TestFullOutsideMemberConfirmsDeletesAfterTheLossOfTheOther`). |

## The other waits of KB67

A pause of relocation [no longer stops repairs](bug-pause-stops-repairs.md).

An unreachable object still keeps a refill and `node remove` waiting. No node can tell a lost copy from a blocked one.
A refill that ended would report a copy that the node lacks, and `ok-to-stop` would then approve the loss of the last one. The node restores all other copies and becomes ready meanwhile.
A removal that ended would tell the operator to delete a disk that may have the last copy. Writing a lost value's key again ends both waits, and `--lost-shard` accepts the loss for nodes that are down.

### A lost value that the draining nodes never held

The removal also waited for such a value, because a page's row had only its least copy count. From format 8, each count during a removal also sets the bit `IsDrained`.
It says that a repair could omit every draining node from each object (`MayReplaceHolders`), which is trivially so for an object that lists none. A shard passes if all its pages and recent records have that property.
The bit is written together with the count and its holder version, and each drain raises that version. So a later drain of a holder outdates it. Zero means the earlier rule.

Two earlier versions were too weak, as reading them against the other rules showed:

| Version | Fault |
|---|---|
| An object passes with `TargetCount` copies, or without a draining holder. | Absences lower `TargetCount`, so a removal could have left fewer copies than a write needs. |
| Any object without a draining holder passes. | The simulator's audit requires that after a removal each reference lists a majority. The bit now requires that too, counting absent nodes. |

**Cost.** One bit in each row, and a pass over the holders of the recent records during a removal. A removal can end while unrelated objects await the repair of copies on absent nodes.

**Open.** It still waits for a lost page, whose values have unknown holders, and for a value whose holders were removed from the roster.

**Tests.** `TestOneFullNodeStopsNeitherSmallWritesNorRotation`, `TestThreeNodesRotateWhileOneIsDown`, `TestRotationsWithoutOneNodeKeepWritesThroughAnOldDisk` and
`TestEmptyDiskIsReadyOnceItHasEveryReachableCopy` in `internal/sim`.
`TestThreeNodesRotateWhileOneHasNoSpace` and `small_rotation_test.go` have the later cases, and `TestRemovalIgnoresALostValueThatTheNodeNeverHeld` the removal. The expected failures are
`TestSmallClusterRotatesWhileItsOnlyOutsideNodeHasNoSpaceForASecondState` and `TestRemovalIgnoresALostValueWhoseHoldersWereRemoved`.
