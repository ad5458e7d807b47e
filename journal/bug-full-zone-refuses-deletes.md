# Full disks in the small zone stopped every delete

**Found by** an independent test of the disks (`check2-disks-full-zone-refuses-deletes`).

**Symptom.** With zones a, a, a and b, and under a quarter of the reserve free in b, deletes failed from the next rotation on.

**Cause.** Such a node declined all groups, but a delete needs [a member in a second zone](bug-large-zone-commits-alone.md).

**Fix.** If no outside node accepts in two rounds, the probe says so, and that node accepts. Its confirmations report the full disk, and for 5 s after each the leader keeps values out of the log.
Acknowledging deletes in one zone was rejected: the loss of that zone would bring the keys back.

**Cost.** The node uses some of its last space for logs. A small write that the leader refuses gets `outcome-unknown`, as with a full leader.
Below 8 MiB a node still declines, because a failed disk write would stop it. If all outside nodes do, deletes fail until one has space or they are removed.

**Tests.** `TestFullSmallZoneConfirmsDeletesAndRefusesValues` and `TestFullNodeIsNoMemberWhileItsZoneHasAnother`.
The unknown outcome is open (`full-zone-times-out-small-writes`): `TestSmallWriteFailsAtOnceWhileTheSmallZoneIsFull` is an expected failure.
