# A returning node deleted objects of the recovered history

**Found by** the simulator's first seeds with a waiver. In 29 of 200, a key became unreadable for good after the waived nodes had returned, although the shard had kept its history.

**Cause.** The lost history had flushed pages, relocated values and overwritten keys, and its nodes had queued the deletion of the old objects. The recovered state refers to exactly those.
The queues outlast a restart, and a page also holds keys that no lost write had touched.

**Fix.** A deletion carries the time of its decision. The epoch of a [generation switch](generation-switch.md) is a time too, so any node can see that a deletion precedes one, and drops it.
The sender checks that in any format. From format 8 on the holder does too, which covers a sender that has not learned of the switch yet.

A retained object can be queued again, which loses its time, and 1 of those 200 seeds still failed for that. Such an object now has the time of its placement.
Emptying the queues when a node learns of the switch was rejected, because its first notices can leave before that.

**Cost.** A notice has 30 deletions instead of 35. After a switch, the disk space of most earlier objects returns only when the watermark passes, unless space is short.

**What remains,** reasoned: a deletion that arrived before the waiver, and one that was still waiting for a zone's confirmation, which takes its time afterwards. The keys then give errors.

**Tests.** `TestDisasterSeeds` and `TestHolderIgnoresADeletionFromBeforeTheSwitch`. 1,500 seeds of the family pass.
