# A resolution at a token's quota failed other tokens' old writes

Fixed for tokens with different prefixes. **Found by** an independent test of [the fix for half-full shards](bug-resolve-refused-in-half-full-shard.md), whose cost it was.

**Symptom.** A token had filled its quota of results in a shard, and resolved an ID that was over 3 minutes old. Any token's write with a still older ID and no result then got `failed`.
That answer is true, but breaks the isolation of A10. It affects a write that is repeated after 3 minutes, and a writer whose clock is that far behind.

**Cause.** Without room for a result, the shard raised `CancelledIDTime`, of which it has one for all keys.

**Fix.** From format 8 on, such a timestamp belongs to the resolved key. Beyond 16, the two keys with the longest common prefix share one for that prefix. A token's entries thus merge within its own keys.

| Other option, not built | Verdict |
|---|---|
| A timestamp for each token | An ID is scoped by its key, so a write that is reported `failed` could be saved under another token. |
| Refuse the resolution | It breaks S5. |
| Reserve room for resolutions | It only moves the limit. |

**Cost.** Up to 16 prefixes of 256 bytes in the state, for 19 minutes.

**What remains.** A token that may write the same keys is still affected, because bounded state cannot list every cancelled ID. If several tokens are at their quotas at once, their entries can merge into a prefix that covers others.

**Tests.** `TestResolutionsAtTheQuotaFailNoWriteOutsideTheirPrefix`. The expected failure `TestResolutionAtTheQuotaFailsNoOldWriteOfAnotherToken` uses one key.
