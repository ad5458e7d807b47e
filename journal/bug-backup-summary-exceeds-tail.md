# From 32 shards on, a backup did not replace its predecessor

**Found by** an independent test of the operator's tools (`backup-summary-exceeds-tail`). [The fix of the reset](bug-reset-discards-minority-state.md) caused it, and `f5f1d7e` has it.

**Symptom.** A second `backup create` of one file exited with 1: "it has no readable summary". With `--overwrite`, a run that had started earlier replaced a newer backup.

**Cause.** The command looked for the old file's summary in its last 1,024 bytes. The summary had gained about 25 bytes for each shard, and every test had few shards.

**Fix.** It searches as many bytes as the largest frame has, which costs one read of 4 MiB.

**Test.** `TestReplacementIsCheckedAtEveryShardCount`, with up to the 16,384 shards that a cluster can have.
