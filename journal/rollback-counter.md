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

**Design.** The store syncs a count in the directory, and only then writes it outside, at the start, every 5 s and at a clean stop. So no crash can look like a rollback. A directory that is behind gets a new disk ID.
The protocol needed no new rule: a group counts at most k replies from other disks than its descriptor's, and a new disk counts for no lease until it is refilled.
The directory keeps its content, so `node recover-without` can still start from it, in a [new generation](generation-switch.md).

Comparing disk IDs as well was the first plan. An outside file from an old backup of the configuration would then have condemned an intact disk, so the count continues across disks instead.

**Cost.** One sync of a sector every 5 s. More than k detected old disks now need an operator even if an intact member has every write, as empty ones do.

**What remains.** A snapshot that includes both files, and one from the last 5 s before a crash. The proofs hold for those.

**Tests.** `TestOldDataDirectoriesServeNoOldValueUntilAWaiver` and `TestRollbackCounterIsBehindOnlyInAnOldDirectory`.
