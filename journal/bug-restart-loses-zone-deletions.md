# A restart lost the deletions that waited for a zone confirmation

**Found by** an independent test of recent fixes: `check3-leads-restart-loses-zone-deletions`, also with `--outage`.

**Symptom.** Three nodes in two zones had full disks. After 127 MiB of deletes and a restart, the space did not return within a minute in 5 of 29 runs.

**Cause.** The [queue for the confirmation](bug-deletion-precedes-zone-confirmation.md) was only in memory, and a node [stored a deletion](bug-restart-loses-deletions.md) only once it left that queue.
A full cluster cannot relocate, so no watermark collected the copies.

**Fix.** A nearly full node stores each queued object with the shard's generation. After a restart, the object needs a new confirmation in that generation.
Storing it as an ordinary deletion would have skipped the confirmation, and deleted objects that a reset group refers to.

**Cost.** One more synced write for each swap or overwrite, on nearly full disks in groups with a critical zone.

**Open.** A node that is killed between a commit and that sync still leaves the commit's objects to the watermark, with or without a critical zone.
A value that is still in the change feed is [deleted when its change expires](bug-lost-disk-leaks-feed-space.md), so this concerns older values.
Only the leader queues them, and a member that applies the entry later does not. No fix was built. A member that repeated the deletions of its log could be from a lost history, and only the worker of a flush knows what that has replaced.
Letting relocation use the reserve would make the watermark cover every such leak, but a failed relocation would then take the space that deletes need.

**Tests.** `TestNearlyFullNodeKeepsUnconfirmedDeletionsAcrossARestart`, which also restarts the node before, during and after a reset.
`TestFullClusterCollectsAValueAfterACrashAtItsDelete` is the expected failure. It also requires the collection if the kill comes 1 s later, or the value is in the feed.
