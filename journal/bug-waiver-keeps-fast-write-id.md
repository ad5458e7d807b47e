# After a waiver, a failed write of a fast clock took effect

**Found by** an independent test of recoveries, `waiver_keeps_fast_write_id`. A publisher's clock was 60 s fast, and all its requests were in the history that `node recover-without` lost. A write that it had resolved as `failed` was saved by a delayed copy.

**Cause.** A [generation switch](generation-switch.md) waits for the greatest recorded lead of a write ID, and then expires all earlier IDs. The same waiver had rolled back that record in the system shard.

**Fix.** After a switch of the system shard, [the horizon](write-id-horizon.md) is the greatest permitted lead. It follows from the switch's epoch, so it needs no new format.

**Cost.** For 5 minutes, those shards answer every write that has an ID with `expired`. Below 10 nodes, that follows every waiver. Reads and writes without an ID continue, and the bulk commands wait.

**No fix is cheaper for correct clocks.** Take two runs with the same surviving disks, in which an ID of the present time arrives 4 minutes after the switch. In one, a correct clock has just made it. In the other, a fast clock made it, and the lost history failed it.
The nodes cannot tell them apart, so they refuse both. For the same reason the answer is not `failed`: the lost history may have saved the ID. Nor is it a 503, because no repetition of that ID can succeed.

Counting the 5 minutes from the members' last restart would spare an operator who has already waited. It needs their uptimes in the protocol, and was not built.

**Tests.** `TestWaiverExpiresTheWriteIDOfAFastClock`, `TestWritesResumeAtTheReportedHorizon` and `TestImportWaitsForTheWriteDelayAfterAWaiver`.
