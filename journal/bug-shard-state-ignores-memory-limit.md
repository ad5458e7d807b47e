# The unflushed records of the shards did not follow `memory_limit`

**Found by** a review of the fix of the [memory budgets](bug-memory-budgets-exceed-limit.md) (the rest of KB62).

**Symptom.** A node with many groups could exceed `memory_limit` if writes continued while flushes failed.

**Cause.** Each shard accepted 16 MiB of unflushed records, and kept up to 12 MiB of changes outside segments, whatever the memory.

**Fix.** From format 8 on, the groups of a node share a quarter of its limit for both. A leader puts its shard's part into each write, so all members apply the same quotas.
That part is what the other groups leave, and at most an equal share of the shards with a backlog. It is at least twice the size at which the shard flushes. The leader lowers the limits on the changes in proportion, in any format.

| Option | Result |
|---|---|
| A fixed share for each shard | Not built. One hot shard would be refused while the others are empty. |
| A refusal by the leader alone | Not built. It needs no format, but its quotas would end with each leader, and one token could then stop the others. |
| Only what the other groups leave | The limits fell so late that a second token saved 141 of 200 writes of 1 KB. |
| Three times the encoded size as the memory | Three saturated nodes of 128 MiB refused 686 of 55,778 writes with long keys, although they had the memory. |

An independent test found that the first version stopped an import in a healthy cluster. It refused imports from a tail of 1 MiB on, while the keeper waits for up to 2.2 MiB behind a fresh value.
The lowered limit now stays above that, at 2.7 MiB for imports and 4.1 MiB for writes, and such an idle tail is not charged to the budget.

**Cost.** A shard whose flushes lag refuses writes sooner: at 256 MiB, from 6 MiB of memory on if eight shards of a node lag.

**Not covered.** The least limits of many shards can add up to more than the budget. The leader's memory stands for that of all members. Page tables, the entries that a leader keeps for a lagging member, and the TLS buffers of peer streams have no share of the limit. No run has shown an excess from these.

**Tests.** `TestUnflushedRecordsOfAllShardsFitInTheMemoryLimit` in the simulator, and `TestLoweredTailLimitAdmitsAnImportBehindAnIdleTail`. `TestUnflushedRecordsFitInTheMemoryLimitOfASmallerMember` is the expected failure for different limits.
