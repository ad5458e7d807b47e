# An import succeeded after a reset had discarded its keys

**Found by** an independent test of backups and imports.

**Symptom.** An import had stored the keys of one shard, and was working on another. `backup restore --shard` reset the first to a state without those keys. The import exited with 0, and removed its checkpoint.

**Cause.** A reset drops the shard's runs, and suspending an unknown run succeeds, so that it can be repeated.

**Fix.** If a shard lacks the run at the end, the command compares that shard's generation with the one of its start, and fails if they differ.
Failing for every missing run was rejected, because an eviction loses no keys, and a repetition would overwrite later writes.
The Go client's `Import` does fail for every missing run, because it lasts for only one call.

**Cost.** Two commits in such a shard. A reset after that check loses keys like any other saved write.

**Tests.** `TestImportFailsIfAShardWithItsKeysWasReset` and `TestLibraryImportFailsIfAShardHasLostItsRun`.
