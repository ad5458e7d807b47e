# An abandoned revocation occupied a node's processors

**Found by** an independent test of crashes and hangs.

**Symptom.** With 40,000 tokens, an `admin` token with a prefix sent 16 dry runs of a revocation with 100,000 holders each, and disconnected. After 50 s the node still used both of its processors,
the median read took 300 ms instead of 1 ms, and `status --check` exited with 0. By extrapolation from 300 holders, that lasts about 50 minutes.

**Cause.** `newHolderMatcher` compared each distinct name of the catalog, in or out of scope, with every requested holder. Nothing noticed that the client had left.

**Fix.** Holders are looked up in a set, and only tokens without recorded ancestors take part in the inference by names, which was quadratic too.
A [delegation](delegation-limits.md) names at most 1,000 holders, and runs one request at a time. Its action does not start after its client has left.

**Cost.** A client of such a token must keep its connection open until the response.

**Tests.** `TestRevocationCostIsLinearInTokensAndHolders`, `TestDelegationHasOneRequestInProgressAndDropsAnAbandonedOne`.
