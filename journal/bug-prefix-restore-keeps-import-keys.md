# The restore of a prefix kept the late keys of a killed import

Fixed. It was found by an independent test of the operator's commands: `restore_keeps_killed_import_keys`.

**Symptom.** An earlier import created 30 keys during `backup restore --prefix --delete-extra-keys`, and was killed. The restore kept them as later writes, and exited with 0.

**Cause.** The check for an overlapping import ran only if a key to store had been skipped.

**Fix.** It also runs if a key to delete was kept.

**Test.** `TestRestoreOfAPrefixFailsIfItKeepsTheExtraKeysOfAnUnfinishedImport`.
