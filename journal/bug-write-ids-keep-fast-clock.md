# A process could not write after its fast clock was corrected

**Found by** an independent test of the clients (`corrected-clock-blocks-writes`), with an offset built into the driver's clock.

**Cause.** `uuid.NewV7` never lowers its time. After one ID from a clock that was an hour ahead, the nodes refused every ID of that process for an hour. Nodes made the IDs of their own requests in the same way.

**Fix.** An ID takes the current time and 74 random bits. It has no cost.

**Test.** `TestWriteIDFollowsAClockThatWasSetBack`.
