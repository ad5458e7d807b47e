# Fencing the old group of a reset shard

On 28 processes, 9 members of a group were paused and removed, and the shard was restored. Once resumed, they served the old value
and acknowledged a write. Nobody can tell a partitioned majority anything, so it must stop by itself: that takes a lease.

## Options

Only the last two were built. The costs are estimates for 4,096 nodes.

| Source of the lease | Verdict |
|---|---|
| None: tell removed nodes when they return | Fails in a partition, and races with their first answers after a pause. |
| The system shard alone | Blocking 19 known nodes would stop all 256 shards. |
| A random sample of peers | A removed third of the roster wins some sample by retrying. |
| Fixed witnesses for each node | An insider blocks them, and a reset cannot finish if they were removed too. |
| Each node polls half of the roster | 8 million requests for each renewal. |
| One node proves that its catalog is current, and the others copy the proof | Chosen. |
| The proof is a read of the system shard, or else a poll of half of the roster | Chosen. The poll alone would stop the surviving shards after the loss of most nodes. |

A lease names no node, so it can be copied: the copy counts from the time of the request, and applies only to a catalog that has the
giver's last removal or reset. Without that condition, a stale node of the roster would pass leases to removed ones. Tokens and
settings do not count, so they never delay a renewal. A poll needs exactly half, so that one of two equal zones may be lost
with the system shard. A reset therefore needs more than half.

## Old disks

A node that confirmed a reset forgets it with an old disk. With 7 of 16 nodes separated, one such node completed half of the old roster,
and the old group reported an acknowledged key as absent (`TestOldDiskOfAConfirmingNodeGivesTheOldGroupNoLease`).

| Option | Verdict |
|---|---|
| A poll needs half + k | Losing one of two zones with the system shard would stop every shard. |
| A restarted process counts in a poll only after a newer proof | The same after one restart, and it changes every node's renewals. |
| A reset needs majority + k | Chosen. It affects only resets. |

By calculation, a cluster that has lost 9 members of a group of 17 could reset the shard from 19 nodes on. It now needs 23.

## Cost

`go test ./internal/protocol/fence -run Every -v -nodes 4096`, 3 virtual minutes, with a lease of 30 s:

| Fault | Shortest remaining lease of any node | Messages sent by a node each second |
|---|---|---|
| None, or 10% down | 13.9 s | 2.0 |
| 10% down, with the system shard | 9.9 s | 4.3 |
| 50% down, with the system shard | 9.1 s | 4.4 |
| 67% down, system shard up | 7.9 s | 4.2 |

A read costs two readings of the clock and no message. Of the simulator's 9 schedules, 8 fail without the lease check, 7 with a wait
of 10 s instead of 36, and 1 without the condition on the catalog.

[Outdated rosters](bug-outdated-roster-renews-lease.md) and [further old disks](bug-old-disks-renew-lease.md) later needed stricter rules.

Polls have since moved to [`rpc.FanOut`](fan-outs.md), which has the figures for 16,384 nodes.

## Limits

- If half of the nodes are removed or unreachable, they cannot tell a reset from a lost zone, so no design can both keep them serving
  and fence them. The reset is refused before it discards anything.
- A machine whose monotonic and wall clocks both stand still, such as a frozen virtual machine, breaks the bound on clock rates.
- Disks that are rolled back together beyond k can revive an old group of the system shard, which then gives leases. For the poll, k counts
  old disks in the whole roster, and exceeding it matters only while half of the roster reaches no node that knows the reset.
