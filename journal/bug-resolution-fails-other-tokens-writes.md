# A resolution at a token's quota fails other tokens' old writes (open)

**Found by** an independent test of [the fix for half-full shards](bug-resolve-refused-in-half-full-shard.md), whose cost it is.

**Symptom.** A token has filled its quota of results in a shard, and resolves an ID that is over 3 minutes old. Any token's write with a still older ID and no result then gets `failed`.
That answer is true, but breaks the isolation of A10. It affects a write that is repeated after 3 minutes, and a writer whose clock is that far behind.

**Cause.** Without room for a result, the shard raises `CancelledIDTime`, of which it has one for all tokens.

**Options.** Neither was built. An ID is scoped by its key, not its token, so a timestamp for each token would let a write that is reported `failed` be saved under another token with the same ID. Refusing the resolution would break S5.

**Test.** The expected failure `TestResolutionAtTheQuotaFailsNoOldWriteOfAnotherToken`.
