# One token can take all room for late results

Open. Found by an independent test of the core: `one_token_takes_all_late_results`.

**Symptom.** One token writes with IDs that are 4 minutes old until `shard-full`. Another token's writes with such IDs then get that error too. Current IDs are saved.

**Cause.** Late results may take half of the limit, and the tokens' quota charges only the usage above that half.

**Left to try.** A second quota for late results. That changes the state, and so the format. No fix has been tried.

**Test.** The expected failure `TestOneTokenLeavesRoomForLateResults`.
