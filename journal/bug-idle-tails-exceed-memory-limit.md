# The idle tails of the change feed exceeded `memory_limit`

**Found by** an independent test of the core, `idle_tails_exceed_memory_limit`. The previous release has it too.

**Symptom.** 9 nodes of 128 MiB with 32 shards got a few PUTs of 1 KB, and then imports of small values. Each grew to 225 MiB, and kept that while idle.

**Cause.** The keeper lets over 1 MiB of encoded changes wait behind a fresh value, which an offload would store anyway. Small changes take six times that in memory, in each shard of a node, and no budget counted them.

**Fix.** A member waits only while the tail, without its fresh values, is within an equal share of an eighth of its limit. The same script now stays under 80 MiB.

**Cost.** On a node with many groups, a segment can hold a fresh value that an offload later stores again. With up to two groups at 256 MiB, nothing changes (calculated).

**Not covered.** A tail below the size of one segment still waits. That size grows with the feed's table, up to 1 MiB from 7,680 segments on.

**Test.** `TestChangesWaitBehindAFreshValueOnlyWithinTheirShareOfMemory`.
