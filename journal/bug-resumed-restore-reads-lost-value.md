# A resumed restore failed at a lost value

**Found by** the independent test of the operator's tools: `test2-tools-resumed-restore-stops-at-lost-value`.

**Symptom.** Each repetition of `backup restore --overwrite --checkpoint` failed or stalled, and the cluster stayed closed.

**Cause.** To verify the checkpoint, it read every value of the shard, also those that it would overwrite.

**Fix.** With `--overwrite`, that scan ends at the checkpoint's count, at the first difference, or at a request that fails or takes 8 s. The import continues from there.
A longer timeout would let the client retry key by key, for 10 s each.

**Cost.** After such a request, the rest of that shard is imported again.

**Test.** `TestResumedRestoreOverwritesUnreadableValues` in `cmd/shiftkv`.
