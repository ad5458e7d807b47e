# An undo of over 256 keys recorded only some of the forged changes

Fixed, and never released. **Found by** the race detector's first run on `internal/cli/archive`.

**Symptom.** The record of an undo of 1,025 keys lacked hashes in 3 of 20 runs on 4 cores, once 1,096 of 2,050. A [second undo](bug-second-undo-recreates-forged-value.md) could then store the first thief's value, and exit with 0.

**Cause.** The planner reads ranges of 256 or more keys concurrently, and all ranges appended to one slice.

**Fix.** A mutex guards the slice. It has no measured cost.

**Test.** `TestUndoOfManyKeys` counts the hashes. Under [the race detector](race-detector.md), it failed in both runs without the fix.
