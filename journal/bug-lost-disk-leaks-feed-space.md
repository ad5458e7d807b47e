# A lost disk left the feed's superseded values on the other disks

**Found by** an independent test of full disks (`lost_disk_leaks_feed_space.py`): after the leader's disk was replaced, 500 MB of overwritten values stayed on three disks, and writes got `disk-full`.

**Cause.** The only record of the pending deletions was a queue on one node's disk. The watermark collects them after a relocation, which a full cluster does not run.

**Fix.** The feed itself lists every value of the retention, and is replicated. Before the leader expires a change, it looks up that key. Once the expiry has committed, it queues the value unless the key still referred to it.
That is the check which already releases the values of repeated writes, so it needs no new format. In the script, 950 of 1,000 MiB were free again within 25 s.

The first version queued the value before that commit. A paused leader of a history that a waiver had ended then deleted a current value when it resumed, because its deletion had a time after the generation switch.

| Other option, not built | Objection |
|---|---|
| Copy the queue to a second node | The replacement of each disk in turn loses both copies. |
| Each holder queues the deletion of its own copy | A refill restores a superseded copy without its entry. |
| Store the queue's batches in the p-store | It needs a change of format, and a put for each batch on full disks. |
| Look the keys up only when a node refills or is removed | A node that was down for longer than the retention finds an empty feed. |
| Each holder deletes the copies that a scan of the index does not list | It would cover every leak. But it needs a committed floor for new references, and a rule for repairs in progress, and an error deletes live data. |

**Cost.** The leader reads each segment once, and looks up one key for each value with a reference. A value that was overwritten within the retention is deleted twice. Each expiry is a commit of its own.
Three nodes with 2,500 uniform PUTs/s of 1 KB to 50,000 keys and a retention of 5 s did 1,344 to 1,417 writes per CPU-second, against 1,301 to 1,402 before (three runs each, first version). A larger index has fewer cached pages.
The value of a lost queue keeps its space for up to one more retention, unless disks are nearly full.

**Limits.** The lookups of one update get 3 s, because a blocked page must not stop the expiry. The watermark collects what they omit, and what is lost with the second queue too.
It also collects the pages and older values that the lost disk had queued in its last minutes.

**Tests.** `TestLostDiskLeavesNoSupersededValueBehind` and `TestResumedLeaderOfALostHistoryExpiresNoCurrentValue`.
