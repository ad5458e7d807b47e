# A lost disk leaves the feed's superseded values on the other disks

Open. Found by an independent test of full disks (`lost_disk_leaks_feed_space.py`): after the leader's disk was replaced, 500 MB of overwritten values stayed on three disks, and writes got `disk-full`.

**Cause.** The only record of the pending deletions is a queue on one node's disk. The watermark collects them after a relocation, which a full cluster does not run.

**Options, none built.**

| Option | Objection |
|---|---|
| Copy the queue to a second node | The replacement of each disk in turn loses both copies. |
| Each holder queues the deletion of its own copy | A refill restores a superseded copy without its entry. |
| Derive the deletions from an expiring segment | Each value needs a lookup of its key. |
| Store the queue's batches in the p-store, and list them in the shard's state like segments | It needs a change of format. The refill and the mover would then cover it, so this is the one to build. |

**Test.** `TestLostDiskLeavesNoSupersededValueBehind`, an expected failure.
