# An interrupted part took the start of its import with it

Fixed. An independent test of the clients found it: `test3-clients-terminated-reading-part-loses-start`.

**Symptom.** The first part had no checkpoint, and got SIGTERM while all parts were reading. The others and its repetition overwrote the writes between the first two starts.

**Cause.** It aborted its run, and a shard kept no record of a part without an input digest.

**Fix.** It abandons the run instead, which keeps the start until an import that may have its file is complete.

**Cost.** That start is [unconfirmed](bug-import-part-joins-other-input.md), so a part that skips a key because of it needs `--earlier-input`.

**Test.** `TestPartThatIgnoresAStoppedPartKeepsWritesSinceItsFirstAttempt`.
