# A copied lease makes intact disks old

**Open. Found by** an independent test of `data.counter`. That check caused it: the previous release recovers unaided in 3 s.

**Symptom.** Two of three nodes started on empty mount points for 3 s while the third ran. When their intact directories returned, they counted as old, and every shard gave 503.
`status` asked for the original disks, which the nodes had. `node recover-without --accept-data-loss` ends the outage, and lost no write in these runs. If all nodes stop first, the directories return unaided.

**Cause.** A node retires its earlier disk at its first lease, and `Lease.extend` calls `OnFirstLease` also for a lease that is copied from a peer. A survivor's lease lasts 30 s after the majority is gone, and an empty node copies it and passes it on.

**Rejected fix.** Waiting for a lease from after the process's start. A new disk with a copied lease can already confirm a reset, so the delay would trade an outage for a stale answer.

**Suggested fix, untested.** Retire the earlier disk when the new one first confirms a reset or enters a descriptor.

**Test.** `TestEmptyMajorityRetiresNoEarlierDisk` is an expected failure. It counts the calls of `OnFirstLease`, so it must follow a fix that moves the retirement to another hook.
