# A node that was down kept the copies of deleted keys

**Found by** reasoning (KB76). An independent test of storage, `disks/full_node_never_collects_missed_deletes`, showed a node that stayed
full in a cluster without keys.

**Cause.** A deletion notice was sent once. The watermark follows the oldest live object, and a full cluster cannot relocate that.

**Fix.** A holder confirms a notice once it is synced, and the sender repeats the others. The deletion of a late copy of a live object is not
repeated, because a repair may list that holder later.

**Cost.** A reply for each notice, and at most one more sync in 3 s. A sender keeps 65,536 deletions, through a restart only if its own disk was [nearly full](bug-restart-loses-deletions.md).
The watermark collects the rest.

**Test.** `TestHolderThatWasDownReceivesItsDeletions` in `internal/sim`.
