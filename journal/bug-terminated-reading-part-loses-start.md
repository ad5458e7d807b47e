# An interrupted part took the start of its import with it

Fixed. An independent test of the clients found it: `test3-clients-terminated-reading-part-loses-start`.

**Symptom.** The first part had no checkpoint, and got SIGTERM while all parts were reading. The others and its repetition overwrote the writes between the first two starts.

**Cause.** It aborted its run, and a shard kept no record of a part without an input digest.

**Fix.** It abandons the run instead, which keeps the start until an import that may have its file is complete.

A pipe that broke inside a line (`--truncated`) counted as a malformed file, which discards the run. A malformed last line without a line ending now counts as a failure to read.
An empty input keeps the start too (`TestPartWithEmptyInputKeepsItsStart`). One that is cut at the end of a line or with `--rejected` still counts as another file.

**Cost.** That start is [unconfirmed](bug-import-part-joins-other-input.md), so a part that skips a key because of it needs `--earlier-input`.

**Tests.** `TestPartThatIgnoresAStoppedPartKeepsWritesSinceItsFirstAttempt` and `TestPartWhoseInputEndsInsideALineKeepsItsStart`.
