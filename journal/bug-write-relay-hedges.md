# Hedges of relayed writes delayed an election, and split merged writes

**Found by** simulator tests, under a change that altered only their schedule (KB86, KB87).

| How it showed | Cause | Fix |
|---|---|---|
| A write took 1.2 s in `TestFloodedLeaderIsReplacedWithinOneSecond`. | Its relay was the flooded leader. The hedge could select the same relay, and no member knew that a write was waiting. | The hedge goes to another member, which wakes the group. |
| 400 writes became up to 150 commands in `TestWritesStayMergedWhileTheLeaderStalls`. | A merged command carried the value of a hedge. As a duplicate it overwrote nothing, so the other writes were proposed again alone. | A command prefers the value of a write that is no hedge. |
| One object remained in `TestFreshValuesSettleInBatchesAndLeaveNoGarbage`. | The test listed only what was synced, and a deletion starts no sync. | The test syncs the disks first. Its limit is unchanged. |

**Cost.** A hedged write may cause one wake notice to each member, at most every 300 ms.

**Tests.** The first two now run on 12 and 4 seeds, with their limits unchanged.
