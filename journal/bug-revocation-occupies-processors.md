# An abandoned revocation occupies a node's processors

**Open. Found by** an independent test of crashes and hangs.

**Symptom.** With 40,000 tokens, an `admin` token with a prefix sent 16 dry runs of a revocation with 100,000 holders each, and disconnected. After 50 s the node still used both of its processors,
the median read took 300 ms instead of 1 ms, and `status --check` exited with 0. By extrapolation from 300 holders, that lasts about 50 minutes.

**Cause.** `newHolderMatcher` compares each distinct name of the catalog, in or out of scope, with every requested holder. `selectTokens` checks no context.

**Suggested fix, untested.** Look up `foldName` in a set, limit the number of holders, and stop when the context ends.

**Test.** `TestRevocationCostIsLinearInTokensAndHolders` is an expected failure. It counts the comparisons by their allocations.
