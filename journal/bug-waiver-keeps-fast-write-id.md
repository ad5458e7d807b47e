# After a waiver, a failed write of a fast clock can take effect

**Found by** an independent test of recoveries, `waiver_keeps_fast_write_id`. A publisher's clock was 60 s fast, and all its requests were in the history that `node recover-without` lost. A write that it had resolved as `failed` was saved by a delayed copy.

**Cause.** A [generation switch](generation-switch.md) waits for the greatest recorded lead of a write ID, and then expires all earlier IDs. The same waiver had rolled back that record in the system shard.

**Open.** No running node knows that the lead existed, and once its time has come, such an ID looks like a new one.

| Option | Verdict |
|---|---|
| Assume the limit of 5 minutes after a switch of the system shard | Below 10 nodes, every waiver would stop writes for 5 more minutes, also if nothing was lost. |
| Set the write ID floor 5 minutes ahead | It refuses the IDs of correct clocks for as long. |

**Test.** `TestWaiverExpiresTheWriteIDOfAFastClock` is the expected failure.
