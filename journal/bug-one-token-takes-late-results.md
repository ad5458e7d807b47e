# One token could take all room for late results

**Found by** an independent test of the core: `one_token_takes_all_late_results`.

**Symptom.** One token wrote with IDs that were 4 minutes old until `shard-full`. Another token's writes with such IDs then got that error too. Current IDs were saved.

**Cause.** Late results may take half of the limit, and the tokens' quota charges only the usage above that half.

**Fix.** From format 8 on, the late results have a [quota](token-quotas.md) of their own, with the same rule.

**Cost.** One token gets 3/8 of a shard's result limit for late results, instead of half.

**Test.** `TestOneTokenLeavesRoomForLateResults`.
