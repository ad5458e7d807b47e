# The reset of a shard lowered or repeated versions

Fixed. KB20, and an independent test of the core: `core/reset_lowers_version`, also with `--one-shard-raised`, and `core/reset_repeats_versions_across_clusters`.

**Symptom.** A key's version fell, or two clusters had one `ETag` for different bytes.

**Cause.** The reset guessed the lost counter's generation from the clock and the other shards, and left out the cluster's offset.

**Fix.** Each generation is committed in the catalog before a shard uses it, and a reset starts above it. The reset's descriptor names its first version.
A generation from before format 3 is still inferred. It is at most a day ahead of the clock, so that matters only on the day of the upgrade.

**Cost.** One commit of the system shard for each generation.

**Tests.** `TestResetStartsAboveEveryRecordedGenerationWithTheClusterOffset` and `TestRaisedGenerationIsRecordedInTheCatalog`.
