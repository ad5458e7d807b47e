# A write that a restore had erased was reported as saved

Fixed. An independent test of the core found it: `test2-core-late-result-survives-restore`.

**Symptom.** After `backup restore --overwrite`, the retry of a write whose ID had been 4 minutes old got 200, and the next read returned the backup's value.

**Cause.** A restore expired results only by raising the write ID floor. The result of an old ID is stored 19 minutes later, above that floor.
So is that of an ID from a clock that is ahead, and the reset of one shard keeps late results too.

**Fix.** A saved result whose version is from before the shard's last restore or reset counts as expired. No state changes, so earlier logs replay to the same state. It has no cost.

**Test.** `TestRestoreExpiresSavedResultsAboveItsFloor`.
