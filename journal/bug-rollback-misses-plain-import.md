# The rollback of a plain import was "already complete"

After a wrong `POST /v1/import`, or an import by the previous release, a repeated restore of the prefix exited with 0 and kept the wrong value. It was found by an independent test of jobs.

**Cause.** A run without a job left no record that a repetition could list, and had no prefixes.

**Fix.** With format 8, every run has its token's prefixes, and each one that has changed keys is listed after its end. Of those that end without `complete`, a shard keeps two for each token: the newest that has overwritten keys, and the newest other one. No field was added.

**Cost.** Those two count against [128 records without a job](bug-plain-imports-displace-job.md), and each start carries up to 256 bytes of prefixes. More repetitions exit with 1 and need `--job`.

**Test.** "rollback of a plain import" in `TestSecondCommandIsTheSameJobOrANewOneOrRefused`, `TestPlainImportCountsOnlyAgainstJobsWithASharedPrefix`, `TestRunsWithoutAJobLeaveTwoRecordsAndDisplaceNoJob`.

**Rejected by reasoning.** With a record for each run, 128 requests would [displace their token's jobs](bug-forgotten-job.md). Refusing after any write to the shards would fail every retry beside live traffic, so single writes still do not count.
