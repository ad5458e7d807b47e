# A reset could keep a state that lacked an import of the backup

Fixed. Found by reading, in an independent test of [the reset that keeps a surviving state](bug-reset-discards-minority-state.md).

**Symptom and cause.** An import that overlapped a write did not raise the shard's version counter. A survivor that had missed only that import had the backup's counter, so it would be kept in place of the backup.
Three real runs showed equal versions, but no loss.

**Fix.** Each swap of an import run raises the counter.

**Test.** `TestImportRaisesTheVersionCounterAfterAConcurrentWrite`.
