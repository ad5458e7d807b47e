# More than k old disks lost a write without a report

**Found by** the simulator (KB1, KB2, KB12, KB49), and shown on real processes by an independent test of the core,
`core/old_disks_beyond_k_lose_write`. Three of 5 nodes acknowledged a write. Two returned with old disks, and the third, intact, a moment
later. Reads gave the old value, and `status --check` exited with 0.

## Causes

1. A recovery ended with majority + k replies, even if each of them relied on a disk.
2. The applied position was stored only with the next entries, so the holder did not know that its last write was committed. It deleted its log.
3. The history to compare with was only in the peers' memory.
4. A shard that had found a loss went on serving.

## Fix

- A round is verified if members that have not restarted, or have recovered and caught up, intersect every majority. Any other round awaits
  all members below 10 nodes. It does so at any size if the replies prove an old disk: too few members can have an entry that
  one of them knows to be committed, or the first entry of an established group.
- An idle member stores its applied position after 0.5 to 1 s.
- A descriptor records the last 4 groups with an unverified recovery, each with the ends of its last 6 terms. A first design recorded every
  recovery and one term, which one rolling restart would have displaced.
- A member whose stored position contradicts its peers does not recover, so no leader overwrites its log. It keeps that log, and the shard
  refuses reads, writes and scans, until `cluster acknowledge-divergence`. The system shard stays open, because it authorizes that command.

## Losses that the first fix left silent

The simulator counted 247 shards in 1,000 seeds whose logs had conflicted without a report. An oracle now rebuilds the tree of all applied entries,
and records which disks had each write at its acknowledgement. It found five more causes.

1. Old disks continued a group past a seal that they had forgotten, and restarted before they met its successor. A restarted member compared only its
   state, which starts at the snapshot, and had forgotten that its recovery was unverified. It now compares its stored checkpoint with the seal, and stores that term.
2. The ends of terms were in memory, so a snapshot or a restart after a compaction erased them. They are now part of the state, outside its digest,
   and also serve the comparison within a running group.
3. Only the member that found the loss kept its log, and only until its restart. Now a member deletes a log at once only if the successor descends from it.
4. If all members had restarted, a holder recovered before any peer had applied the entries that contradict it, and the leader overwrote its log.
   A member now leaves the group instead of replacing an entry that its stored checkpoint covers.
5. A node opened two groups of one epoch, which share their disk keys. That damaged the first log, and the node did not start again. It now opens only the first.

In 2,000 seeds before these fixes, 388 available shards had lost an acknowledged write. Of these, 84 reported it, one of them after its last copy was deleted.
Three were silent although an intact disk knew of the commit, and in one an intact disk had the entry without that knowledge. In the other 300, every disk that had the write was old.
In 2,200 seeds after them, 127 reported the loss, 292 had no intact disk with the write, and one had only the undecided entry. The other shards with conflicting logs had lost no acknowledged write.

The first oracle was wrong in three ways. It counted a command after a seal as a copy, blamed a member that had handed the write to an established successor, and overlooked snapshots.

## Cost

From 5 to 9 nodes, a power loss with one node that does not return now needs `node recover-without`. So do two simultaneous restarts among
5 nodes while a third is down. From 10 nodes on, a cluster still returns with 10% blocked. An idle group syncs once more after its
last write. A descriptor grows by about 20 bytes for each record, and a snapshot by up to 32 positions.
A member that missed a seal keeps that log at least 4 s longer, and reads from the shard once before it deletes it.

## What remains

A [counter outside the directory](rollback-counter.md) later turned most old disks into new ones, for which the shard gives errors. These cases need snapshots that it misses.

| Case | Why |
|---|---|
| Every disk that had the write is old (`--all-copies`). | The disks equal those of a run in which the write was never sent. No rule can tell them apart. |
| Every disk that had the group's state is old (KB49). | Nothing is left to serve. The shard gives errors, and `status` names the cause. |
| From 10 nodes on, every intact holder is down during the recovery. | The running nodes see a power loss with some members blocked, in which they must answer. They give old values until a holder returns. |
| In that case, the holder also crashed within 1 s of the commit. | Its entry looks like one that never committed, which any power loss leaves, so it reports nothing. |
| In that case, 4 later groups also recover unverified, and all peers restart, before the holder returns. | Its record is gone. A descriptor must fit a datagram. |

### No rule can report an entry whose holder never stored its commit

Take two runs of 11 nodes. In each, one follower syncs an entry, and crashes before it learns of a commit. The other ten restart and recover without it.

1. The leader and four more followers also synced the entry, so the write was acknowledged. Those five return with disks from before it.
2. Those four followers had crashed first, so nothing was acknowledged. Only the leader's disk is old, which is within k.

Each disk has the same entries in both runs, so no node can tell them apart. In the second, the shard must serve while that follower is blocked, and can only give the earlier value.
A report on its return would close a shard that lost nothing, as it would after any power loss in which a blocked leader has an unsent entry. Applying the entry then would make a write visible
that may have been resolved as failed. So the first run stays silent.

Storing the commit on a majority before the acknowledgement would cost every write a second sync, and only move the case: the same two runs exist once that majority's disks are old, which is one more than here.

## Tests

`internal/sim/old_disks_test.go`, `divergence_reports_test.go` and `restarted_holders_test.go`. Every seed past the bound asserts the oracle (`lost_writes.go`).
`TestNoOldValueIsServedWhileNoIntactHolderRuns` and `TestLossIsReportedIfTheOnlyHolderNeverLearnedOfTheCommit` are the expected failures.
`undecided_holder_test.go` forces both runs of the proof.
The tests that need a loss moved from 7 to 11 nodes, or waive the intact node, and now also require that the shard closes.
