# `node remove` ignored a reserved stop

**Found by** an independent test of the operator's commands.

**Symptom.** With zones a, a, a, b and b, the stop of one node of b was approved, and the other was removed. The approved stop then ended all writes. With 9 nodes, it left no majority.

**Cause.** Only `ok-to-stop` and a replacement at the same address counted [reserved nodes](bug-ok-to-stop-is-no-lock.md) as down.

**Fix.** The server refuses a drain or a change of zones that the reserved stops would make unsafe, and `node remove` waits for those stops. A drain raises the stop version, so a check from before it reserves nothing.

**Cost.** `node remove` can wait until the reserved node has restarted, or for its `--reserve`.

**Tests.** `TestDrainCountsAReservedStopAsDownUntilItExpires`, `TestCheckFromBeforeADrainReservesNoStop`, `TestRemovalWaitsForTheReservedStopOfTheOtherNodeOfItsZone` and `TestZoneCorrectionCreatesNoZoneThatOnlyAReservedStopServes`.
