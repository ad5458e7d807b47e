# The upgrade refused a directory that still had its first log

**Found by** the test of [an interrupted start](bug-killed-start-is-refused.md).

**Symptom.** A node of format 1 or 2 started on an empty directory, and stopped before its first flush. The next release exited with 78.

**Cause.** Pebble creates a database's first log before it raises its own format, so that log has shorter chunk headers. The scan of the newest log knew only the longer ones.

**Fix.** The scan reads both. **Cost.** None.

**Tests.** `TestLogScanFindsAFlippedBitInEveryByte/first_log` and `TestDirectoryOpensAfterAnInterruptedStart/format_2`.
