# A full shard turns `failed` into `expired` early

Open. Found by an independent test of the core: `full_shard_forgets_failed_outcome`. It is a cost of [resolving IDs in a full shard](bug-resolve-refused-in-half-full-shard.md).

**Symptom.** An ID of almost 19 minutes resolves as `failed`, and 12 to 24 s later as `expired`, instead of after 15 minutes. The write never takes effect.

**Cause.** Without room, the shard raises `CancelledIDTime` and stores no result. Below the floor, it cannot tell that ID from one whose saved result it has evicted.

**Left to try.** Holding the floor back would keep the shard full. Room that is reserved for resolutions only moves the limit. Neither has been built.

**Test.** The expected failure `TestFullShardKeepsAFailedOutcomeFor15Minutes`.
