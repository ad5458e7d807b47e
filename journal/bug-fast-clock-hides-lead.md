# A node's fast clock let a write take effect twice across a reset

Fixed. **Found by** reading the fix of [the slow clock](bug-slow-clock-records-lead.md), and then reproduced in the simulator.

**Symptom.** A node starts with a clock that is 4 minutes ahead, and saves a write whose ID is from the same clock. After a reset of the shard, a copy of that write is saved again, over a later write. That breaks S5.
With a clock that is an hour ahead, the node also accepted an ID beyond the limit of 5 minutes, for which no reset waits.

**Cause.** Until its first measurement, the node computed the lead from its wall clock. It found none, so the catalog recorded none, and the shard opened before the ID had expired.

| Option | Verdict |
|---|---|
| Measure first, and use the wall clock if that fails | The bug stays on a node that cannot measure, and each of its writes waits for the timeout. |
| Refuse every ID until a measurement succeeds | Two nodes whose clocks differ by over a second would refuse all writes. |
| Compute the lead from the latest time that a majority of the clocks has reached | Chosen. That bound can only overstate a lead, and needs no agreement. |

A write that the bound does not cover waits for one measurement, which concurrent writes share.

**Cost.** A node that cannot measure answers 503 if the bound is over 5 minutes behind the ID. That takes a restart while no majority answers, or while each majority that answers has such a slow clock.
A smaller error of the bound is recorded as a lead, and lengthens later resets.

**Test.** `TestResetExpiresAnIDThatANodeWithAFastClockAccepted`, whose 4 cases fail without the fix.
