# On busy machines, reads of a blocked key made a node refuse other reads

Partly open in a confirmed congestion. **Found by** a repetition of `liveness/blocked_key_fails_healthy_keys`, in which 1 of 15 reads failed.

**Symptom.** With 160 nodes and 12 busy processes on 6 cores, 1 of 30 reads of a healthy key got `overloaded` after 4 ms.

**Cause.** A build that logged each refusal by [the breaker](bug-breaker-opened-by-blocked-key.md) and by the admission window showed neither. That left the listener's read limit, which the simulator confirmed.
It took overdue reads for an overload once round trips showed 1 ms of queueing, and reads of a blocked key are overdue.

**Fix.** That provisional limit first got a shard check, and [is now removed](retry-storm.md#the-read-limit).
Concurrent reads of one key count once, so in a confirmed congestion, with 20 ms of queueing, one blocked key no longer affects other shards.
In [an overload of the cluster](bug-overload-collapse.md) they all count.

In such a congestion, those reads still filled their shard's admission window. That window also bounds the reads of one hot key, so it cannot count them once.
It now ignores the repeated reads only when it decides on a key that has no read in progress. So it can hold twice as many reads if one key is hot. This applies from 16 nodes on.
The first version took a key for new once its first read had ended. That admitted more reads of a hot key, and one of 40 slow nodes then signaled an overload.

**Open.** Three or more distinct blocked keys can still fill the read limit. A read of a blocked key looks like a slow one until it is overdue.

**Tests.** `TestReadsOfABlockedKeyLeaveReadSlotsOnBusyNodes`, `TestReadsOfABlockedKeyLeaveReadSlotsOnCongestedNodes` and `TestReadsOfABlockedKeyLeaveTheirShardsWindowOnCongestedNodes`. `TestReadsOfSeveralBlockedKeysLeaveReadSlotsOnCongestedNodes` is expected to fail.
