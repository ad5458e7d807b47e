# A token grew with each replacement

**Found by** a review of token lineages. Each `--new-token-file` added 17 bytes to the token's record, without a bound.

**Cause.** A token keeps every earlier ID, so that a revocation by any of them reaches it.

**Fix.** A token with 4,096 earlier IDs cannot be replaced, and its holder needs a new one. Dropping old IDs would let a thief escape a revocation.

**Test.** `TestReplacementsOfATokenAreBounded`.
