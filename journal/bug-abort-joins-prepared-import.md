# A failed part joined an import that had refused it

**Found by** an independent test of divided imports, before `--reimport` was released.

**Symptom.** After a part's request with its input digest failed, the next reimport overwrote acknowledged writes, or skipped keys from before its start.

**Cause.** The part closed its run with the digest. That merged its start into the prepared import, which `--reimport` deletes. In data shards that had ended that import, it created a record that `--reimport` ignores. A resumed checkpoint did the same, because it took the refusal as final and completed its run.

**Fix.** The system shard abandons an aborted run that is outside a prepared import, and the node then abandons it in the data shards. A refused checkpoint stays resumable, and its error names `--reimport`. The refusal also says now that a part of the earlier import may have been refused.

**Cost.** The next import may need `--earlier-input`, as after a part that stopped while reading.

**Tests.** `TestAbortAddsNoRunToAPreparedImport`, `TestReimportWhoseDigestRequestFailsKeepsItsStart` and `TestFailedRepetitionLeavesNoRecordForAReimport`.
