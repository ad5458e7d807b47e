# Machines with frozen clocks keep their lease across a reset

Open, and impossible within the brief's load limit. KB18, the clock part of KB24, and KB25's effect on a reset. Shown by an independent test of the core:
`core/frozen_clocks_keep_lease_after_reset`.

**Symptom.** A majority of a group is frozen with both clocks, removed, and the shard is restored. Resumed, it serves old values and acknowledges writes for up to 30 s.

**Cause.** The lease is measured by those clocks.

**Why no fix exists.** Take two runs. In one, the majority is frozen, replaced and resumed, and its first messages to other nodes are delayed. In the other, nothing is frozen
and the same messages are delayed. The majority sees the same clocks, disks and messages in both, so it answers a read in both or in neither.

| Option | Verdict |
|---|---|
| Each read waits for nodes outside the majority | Any of those may have been frozen and removed too. Only half of the roster must intersect the reset's quorum: 2,048 requests for each barrier. |
| Each read asks the system shard | 150,000 reads a second on 37 nodes break the fair share, and blocking them stops every shard. |
| The cluster tells a removed node when it speaks | A race with its first answers, and lost in a partition. |
| The reset waits for the removed nodes | It exists because they never answer, and a frozen machine looks like a dead one. |

These were analysed, not built. The operator can rule the first run out by powering the removed machines off.

**Evidence from outside.** The proof covers only the nodes, so a review asked about the clocks of clients and peers.

| Evidence | Result |
|---|---|
| The machine shows the pause | Built. A node [restarts](bug-memory-snapshot-repeats-state.md), and so loses its lease, when the hypervisor's generation counter changes. A corrected wall clock already ended the lease. |
| A write ID is far ahead | Already so. Only the system shard can record that lead, and it refuses removed nodes (`TestOldGroupWithFrozenClocksSavesNoWriteWithACurrentID`). |
| A peer's time is far ahead | It cannot help. A peer that knows of the removal drops the frozen node's datagrams, and one that does not has no lease to give after 30 s. The frozen nodes still have each other. |
| A client refuses a lease that has expired by its own clock | To a client, a node that was frozen for a minute equals its own clock being a minute fast. Readers with such clocks would get no answer from a healthy cluster. |
| A client's time makes the node renew its lease first | Only a new proof would count, so any reader could make each of its reads ask the system shard, as in the second option above. |
| A client refuses a lower generation than it has seen | It would work for a client that has read the shard since the reset, and for no new one or plain HTTP. Not built. |

**Test.** The expected failure `TestFrozenClocksGiveTheOldGroupNoLease`.
