# A salvage after a waiver omitted the horizon of write IDs

**Found by** an independent test of write IDs, as a lead from reading the code. The simulator then showed it: a scan of the survivors reported a newest write time before an ID that the lost history had failed.
A restore waits only for that time, so it could have opened a shard that saves the write. That last step was not run.

**Cause.** A shard's status included [the horizon](write-id-horizon.md), and the scan computed the time separately.

**Fix.** Both call one function.

**Cost.** The restore of a salvage waits for the rest of the 5 minutes, as that of a backup does.

**Test.** `TestSalvageAfterAWaiverCoversTheLostWriteIDs`.
