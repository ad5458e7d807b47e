# 64 divided imports with rejected lines blocked a token's next one

**Found by** an independent test of the import fixes, before their release.

**Symptom.** After 64 files with `--part`, `--rejected` and no checkpoint within 72 hours, the next divided import timed out with 503.

**Cause.** Such an import [stayed prepared](bug-failed-last-part-ends-import.md) in every shard, and counted as unfinished.

**Fix.** It now ends in the data shards. Only the system shard keeps a record, to refuse repetitions. That record does not count as unfinished, and is the first to be evicted.
Evicting any prepared import would be unsafe, because one of its parts may have failed.

**Cost.** After about 256 later imports of this kind, the same command is a new import, as it is after 72 hours.

**Tests.** `TestFinishedImportsWithRejectedLinesAreEvictedFirst` and `TestRepeatedPartWithRejectedLinesKeepsLaterWrites`.
