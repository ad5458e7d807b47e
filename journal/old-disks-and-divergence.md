# Old disks and divergence

## Problem

Random faults within the documented bounds never failed at 3741562. Four directed schedules on real processes did.

| Schedule | Cause |
|---|---|
| 3 nodes, one old disk: a write is lost | k was 0 below 5 members. |
| 3 nodes, one empty disk: the same | The new disk installed the group's initial state, and then no longer counted as blank. |
| 12 nodes, two old disks: the same | The group had shrunk to 11 members, and k followed that size. |
| 3 nodes: a 412 is visible and a 200 is not, across rotations, while `status --check` exits with 0 | A member skipped an applied index without comparing terms, and each successor started from its own state. |

## Quorums

k is at least 1 from 2 members on, the descriptor records the k of the full size, and another disk ID is always blank.
Below 5 members a restarted member thus waits for all others. With 3 no smaller quorum is safe: the absent node may have the only
copy of a write. With 4, three replies would intersect every majority, but one formula for all sizes is simpler to state.

- Capping majority + 2k would have stopped 4 nodes from shrinking to 3, which have the same k. They still may.
- `ok-to-stop` required a recovery quorum, so it would have refused every stop below 5 nodes. It requires a majority there.
- A disk from before a cluster grew holds groups of one member, which nobody contradicts. The cluster file has the later
  roster, so such a group asks all of it. If that file is old too, the node cannot be told from a cluster of one.

Giving up on a node could have been a catalog record, but the system shard may be the one that waits. A start-up flag would
stay in a unit file and cover later restarts. `node recover-without` instead sends a waiver to the members that are waiting
now, and they keep it in memory, for that group.

## Detecting divergence

| Option | Result |
|---|---|
| Compare terms only | Misses two leaders in one term, which old disks allow, and states that differed before a rotation. Kept as one check. |
| A hash chain over the log | Has no value for a version 1 snapshot, so it misses clusters that have already diverged. Not built. |
| Hash the snapshot at the seal | Finds a divergence up to an epoch late, or never while a group cannot rotate. Not built. |
| A sum of item hashes, updated with each change | Chosen. Every position has a digest, and the pieces of any partition can be summed separately. |

A checkpoint takes 0.3 µs, and loading a state of 2.9 MB takes 10 ms with its hashes (`BenchmarkGetCheckpoint`,
`BenchmarkLoadState`, one run on a busy machine). The digest has 56 bits of XXH64, since nodes do not lie. Its top byte is the format
version, because an appended field changes every hash, and a handover must survive an upgrade.

The leader computes the seal's digest by applying its undecided entries to a copy. If each member computed it, a diverged one
would publish a descriptor with its own digest and watermark.

Letting the leader's state always win would let a diverged minority expel a majority. Members that differ ignore each other
instead. Two groups of one epoch are not ordered by ID, because the winner might have no predecessor left to install from. Both
rotate, and the higher epoch wins. Catalogs are replicas too: without the jump in version, nodes would keep a lost token.

A 3-node cluster that had diverged under 3741562 was restarted with the new program. It reported both data shards, and all
three nodes then gave equal answers.

## Past k

1,000 seeds rolled back most disks at once, once or twice. No node panicked, and afterwards no two nodes gave different answers.

| Shards afterwards | Count |
|---|---|
| Converged, and reported a divergence | 120 |
| Refuse, with a cause. In the 13 cases of an earlier run that were inspected, no member had the state. | 38 |
| Converged without a report, although the simulator had seen a repeated term, a replaced entry or a lost write | 269 |

A report needs a process that still has the other history, and a restarted one does not know what was committed. In an earlier run
of 600 seeds, one unreported shard had two running processes that had applied different entries.
[independent-check-8.md](independent-check-8.md) has the cause, and fixes both.

One seed of that run did not end. It was handling appends, and Raft answers a member that rejects an entry that it has acknowledged
with the same append. The leader now drops such rejections, and no later sweep hung.

Recovery used to take the first majority + k replies, even if intact members were about to answer. It now waits 200 ms
for all, in each of two rounds, and only while a member is silent. `TestSlowIntactMemberSavesAWritePastTheBound` loses its write without that.

## Bounds that remain

| Bound | Why it stays |
|---|---|
| More than k old disks, while every intact holder of a write is unreachable | The running nodes see exactly what they would see had the write never happened. Only waiting for every member is safe, and then one blocked node stops a large cluster after a power loss. |
| Such a loss can go unreported | If every holder is rolled back, no evidence exists. |
| A disk that ignores fsync | It is an old disk, and counts against k. |
| A node that lies | It needs Byzantine agreement, and the attacker controls no node. |
| A scan is not a snapshot, and an import is not atomic | Each key's answer is right. More needs transactions across shards. |
| A write ID expires, a shard is full, or a majority or every copy is unreachable | The answer is an explicit error, or `expired`. |
