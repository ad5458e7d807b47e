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

## Cost

From 5 to 9 nodes, a power loss with one node that does not return now needs `node recover-without`. So do two simultaneous restarts among
5 nodes while a third is down. From 10 nodes on, a cluster still returns with 10% blocked. An idle group syncs once more after its
last write. A descriptor grows by about 20 bytes for each record.

## What remains

| Case | Why |
|---|---|
| Every disk that had the write is old (`--all-copies`). | The disks equal those of a run in which the write was never sent. No rule can tell them apart. |
| Every disk that had the group's state is old (KB49). | Nothing is left to serve. The shard gives errors, and `status` names the cause. |
| From 10 nodes on, every intact holder is down during the recovery. | The running nodes see a power loss with some members blocked, in which they must answer. They give old values until a holder returns. |
| In that case, the holder also crashed within 1 s of the commit. | Its entry looks like one that never committed, which any power loss leaves, so it reports nothing. |
| In that case, 4 later groups also recover unverified, and all peers restart, before the holder returns. | Its record is gone. A descriptor must fit a datagram. |

## Tests

`internal/sim/old_disks_test.go` and `divergence_reports_test.go`. `TestNoOldValueIsServedWhileNoIntactHolderRuns` is the expected failure.
The tests that need a loss moved from 7 to 11 nodes, or waive the intact node, and now also require that the shard closes.
