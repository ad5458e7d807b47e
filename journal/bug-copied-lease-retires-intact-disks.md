# A copied lease made intact disks old

**Found by** an independent test of `data.counter`. That check caused it: the previous release recovers unaided in 3 s.

**Symptom.** Two of three nodes started on empty mount points for 3 s while the third ran. When their intact directories returned, they counted as old, and every shard gave 503.
`status` asked for the original disks, which the nodes had. `node recover-without --accept-data-loss` ends the outage, and lost no write in these runs. If all nodes stop first, the directories return unaided.

**Cause.** A node retired its earlier disk at its first lease, also at one that it had copied from a peer. A survivor's lease lasts 30 s after the majority is gone, and an empty node copies it and passes it on.

**Rejected fix.** Waiting for a lease from after the process's start. A new disk with a copied lease can already confirm a reset, so the delay would trade an outage for a stale answer.

**Fix.** A lease promises nothing. The earlier disk is now retired when the cluster starts to rely on the new one: it becomes an active member of a group, confirms a reset, or ends its refill.
That is also earlier than before for a member of the system shard, which needs no lease. It costs nothing. An earlier disk that returns during an unfinished refill counts as intact, and its copy sequences reveal the copies that it lacks.

**Tests.** `TestEmptyMajorityRetiresNoEarlierDisk` and `TestEmptyDiskOutsideAllGroupsIsInUseAfterItsRefill`.
