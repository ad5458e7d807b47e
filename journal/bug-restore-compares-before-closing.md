# A restore without --overwrite replaced a write

Fixed. Found by an independent test of the bulk tools: `bulk/restore_without_overwrite_loses_write`.

**Symptom and cause.** The restore compared the cluster with the backup, and closed the shards afterwards. A write between the two was replaced, with exit code 0.

**Fix.** It compares again once the shards are closed. After a difference it opens them and refuses. The recorded phase tells a repetition whether an absent key was deleted or is not imported yet.

**Cost.** A second scan of the values, with the shards closed.

**Test.** `TestRestoreWithoutOverwriteKeepsAChangeDuringItsComparison`.
