# A salvage counted a key twice

Fixed. Found by an independent test of the recovery.

**Symptom.** With the cause `restoring` and `--fallback`, `key_count` and `byte_count` were too high.

**Cause.** The fallback's entries were appended to those that they overwrite, and the summary counts entries.

**Fix.** In that case the file is sorted and rewritten with the last entry of each key.

**Cost.** Temporary space for a second copy.

**Test.** `TestFallbackSuppliesOnlyUnreadableKeys/restoring`.
