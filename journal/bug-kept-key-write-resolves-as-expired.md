# A saved write of a kept key resolved as `expired`

**Found by** a review of writes without an ID, as a lead, and confirmed on the state machine.

**Symptom.** A restore kept a key that a PUT without an ID had stored. An identical PUT was then `saved`, but its ID resolved as `expired`.

**Cause.** That request repeats the key's version, and every result with a version from before the restore counted as possibly erased.

**Fix.** Such a request also records a marker with the current version counter. Its result then lasts until the next restore.
Entries before format 5 record none. A new version instead would have applied a proxy's copy twice.

**Cost.** One more result for each such request.

**Later.** Such a write [has no resolvable ID](writes-without-an-id.md) from format 7 on, so the marker is gone.

**Test.** `TestIdenticalRequestRepeatsTheVersionOfAKeyThatARestoreHasKept`.
