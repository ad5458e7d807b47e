# An undo reported success while the thief was still writing

Fixed. Found by an independent test of the archive.

**Symptom and cause.** A token that was not revoked wrote during its undo. The undo counted some of those keys as `conflict`, which means a kept genuine write, did not see the others, and exited with 0 and `"is_complete": true`.

**Fix.** After its writes, the undo reads the feed from the end of its plan, and exits with 2 if a selected token has a change there.

**Cost.** It reads its own writes once.

**Test.** `TestUndoIsIncompleteIfTheThiefWritesDuringIt`.
