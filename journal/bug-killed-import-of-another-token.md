# A killed import of another token hid keys from the next

Fixed for the command. It remained of [a bug](bug-incomplete-import-succeeds.md) that an independent test of imports found.

**Symptom.** An import was killed while a proxy held one of its requests. Another token started an import of the same keys, and the request then stored the old values. The second import skipped those keys, and exited with 0.

**Cause.** A shard marked only the jobs of the same token as overlapped.

**Fix.** It also marks those whose token [shares a prefix](jobs.md#the-jobs-of-other-tokens) with that of the storing job.

**Cost.** An import without a prefix that skips a key exits with 1 while an earlier import of any publisher stores keys. `import finish` accepts its result.

**What remains, by reading.** A killed call of the Go client's `Import` has no job, and marks nothing. A second import with `--id` checks no mark.

**Tests.** `TestKilledImportOfAnotherTokenHidesNoKey` and `TestSwapMarksTheLaterJobsThatShareItsKeys`.
