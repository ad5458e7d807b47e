# More than k old disks gave the old group of a reset shard a lease

Fixed for empty disks, and for old ones below two thirds of the roster. From there on, no fix exists. KB19 and KB24, shown by an independent test of the core: `core/old_disks_renew_lease_after_reset`, also with `--old-disks`.

**Symptom.** 9 removed nodes and 3 that had lost the reset with their disks made half of 23, in one partition. They served stale values.

**Cause.** A poll counted a restarted process, which cannot know what it confirmed before.

**Fix.** Half of the roster suffices only of processes that have held a lease. The reset polls again after its 36 s, and counts only the same processes,
because one that restarts during the wait can still copy an old lease. With restarted processes, a poll needs two thirds.
At first, empty disks counted towards those. A process on a disk that has not been refilled now counts only once it has held a lease.

**What remains.** The old group serves if two thirds of the roster lack the reset and reach no other node. Never counting a restarted process would
not close that: at about that share, the system shard's own old group recovers and gives leases. It would also make every shard unreadable for good after a power loss
that destroys the system shard. With every disk rolled back, the nodes are in a state from before the reset, so no rule can tell.

A disk that the [rollback counter](rollback-counter.md) detects counts as empty, so this needs snapshots that it misses.

**Proof.** Compare two runs. In one, the power fails before the reset, and the nodes of a set restart without the rest. In the other, the reset completes, and the same nodes
restart from images of that moment, without the rest. They have the same disks and receive the same messages. In the first run they must serve, once they are 90% of the roster, or two of three zones.
So they serve in the second too. A higher threshold would only move the bound, and give up the loss of a zone.

**Cost.** If the system shard is down, and most nodes have restarted since, the data shards need two thirds of the roster instead of half, without empty disks.

**Tests.** `TestOldDisksBeyondTheLimitGiveTheOldGroupNoLease`, `TestTwoThirdsWithoutTheResetGiveTheOldGroupNoLease`, and the expected failure `TestTwoThirdsWithDisksFromBeforeTheResetGiveTheOldGroupNoLease`.
