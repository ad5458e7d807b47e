# A part that timed out at its end undid writes when it was repeated

Fixed. An independent test of the write fixes found it: `check2-writes-repeated-unconfirmed-part-overwrites-writes`. [Unconfirmed starts](bug-import-part-joins-other-input.md) caused it.

**Symptom.** A part without a checkpoint waited for a slower one, and exited with 1. After the slower one succeeded, its repetition exited with 0, and had undone 27 of 48 writes.

**Cause.** The shards counted it as complete while it waited, so the import ended, and the repetition took a new start.

**Fix.** A waiting part does not count. That alone would miss the shards in which it skipped nothing, so a node first asks every shard whether the part must wait, and completes it only if none says so.

**Cost.** One more commit in every shard for each request that completes a part. That request now changes nothing unless all shards answer.

**Test.** `TestPartThatTimedOutAtItsEndKeepsItsStartWithoutACheckpoint`.
