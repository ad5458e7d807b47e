# A repetition that finds no record is a new job

Open. [The design](jobs.md) predicted two cases, and an independent test of repeated commands saw the third.

A job is found among the runs of the caller's token. A shard keeps those for 72 hours, and at most 128 ended ones. The catalog keeps one restore of all shards. Without the record, the command overwrites the writes since its first run, and exits with 0.

Tests: `TestRepetitionWithAnotherTokenKeepsLaterWrites`, `TestRepetitionOfADisplacedJobKeepsLaterWrites` and `TestRepetitionOfAnEarlierRestoreKeepsLaterWrites`. No test waits for the expiry, which removes the same record as the displacement. By reasoning, so does the reset of a cluster's only shard.

No fix was built. Listing other tokens' jobs would show a publisher the digests of others' inputs, and a record that never expires grows without bound. Earlier restores need a list in the catalog, which is a change of format.
