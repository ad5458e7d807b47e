# Detecting an old data directory

**Problem.** [More than k old disks](bug-old-disks-beyond-k.md) gave old values, and [two thirds of them](bug-old-disks-renew-lease.md) gave a replaced group a lease. Both proofs assume that a node cannot tell that its disk is old.
A review of the known issues pointed out that this is false whenever anything outside the data directory survives.

| Option | Verdict |
|---|---|
| Every recovery from disks waits for all members | One blocked node then keeps a shard down after a power loss, which must end unaided with 10% blocked. |
| Wait for all members for some time first | It only moves the time for which the holder must be down, and delays every recovery under attack by as much. |
| Wait for all but 10% of the members | The last holder may be among those 10%, and a group with more of them blocked stays down. |
| A counter in a TPM | It survives a snapshot of a physical disk. But a virtual TPM is commonly part of the machine's snapshot, and the counter wears out its memory. Not built. |
| A counter in a file outside the directory | Chosen. It needs no setting, and a symbolic link moves it to another volume. |

The first three cannot work. Take 11 nodes after a power loss, with one silent. In one run it is blocked, and no disk is old. In the other it has the last copy of a write, whose five other disks are old.
The ten have the same disks and messages in both. They must answer in the first, so they answer in the second, unless something outside those disks differs.

**Design.** The file has the IDs of the node's last 24 disks, and the sequence number of the last batch that the newest has synced. The store syncs it at the start, every 5 s, and at a stop or a failure.
The batch is durable first, so no crash can look like a rollback. A directory with fewer batches, or with an earlier disk's ID, loses its `refilled` record and then gets a new disk ID.
The protocol needed no new rule: a group counts at most k replies from other disks than its descriptor's, and a new disk counts for no lease until it is refilled.
The directory keeps its content, so `node recover-without` can still start from it, in a [new generation](generation-switch.md).

An unknown disk ID is accepted. The file may be from an old backup of the configuration, or the previous release may have created the disk.
The first design had a count of its own in the directory, which caused [four bugs](bug-rollback-counter-gaps.md).

An earlier disk is old even if it has all its batches, because the later one may have confirmed a reset. But a new disk enters the file only once [the cluster relies on it](bug-copied-lease-retires-intact-disks.md).
Otherwise one start of all nodes on unmounted volumes would condemn every disk. Waiting for the end of the refill instead would be too late: a refill can stall while the disk takes writes.

**Cost.** One sync of a sector every 5 s. More than k detected old disks now need an operator even if an intact member has every write, as empty ones do.

**What remains.** [The manual](../docs/deployment.md#the-data-directory) lists the old directories that the file misses. The proofs hold for those.

**Tests.** `TestOldDataDirectoriesServeNoOldValueUntilAWaiver` and `rollback_counter_test.go` in `internal/server/storage`.
