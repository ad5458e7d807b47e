# Plain imports displaced a token's only job

After 64 tokens had each sent two plain imports, the repetition of another token's complete import erased a later write, and exited with 0. It was found by an independent test of jobs: `plain_imports_displace_job`.

**Cause.** The [records of plain imports](bug-rollback-misses-plain-import.md) shared the 128 records of ended jobs. A shard displaced the oldest record of the token with the most, also if that was a job.

**Fix.** A shard keeps 128 ended runs with a job, and 128 without. A record displaces only one of its own kind.

**Cost.** Up to 128 more records in each shard.

**Test.** `TestRunsWithAndWithoutAJobHaveSeparateLimits`.

**Rejected by reasoning.** With one limit that displaces the records without a job first, 128 jobs would leave room for none, and a rollback would miss a plain import again.
