# `changes` did not sync the directory of its cursor

Fixed. **Found by** a review of the clients. No power loss was run.

**Symptom.** A power loss could remove a first cursor whose lines were already stored on another file system. The next run would start a new cursor, which reports no deletion of the keys that the mirror already has.

**Cause.** The command synced the file before its rename, but not the directory afterwards.

**Fix.** It syncs the directory, as the other commands do.

**Cost.** One more sync for each saved cursor.

**Test.** `TestChangesSyncsTheDirectoryOfItsCursor`.
