# A token with a prefix starved an import

**Found by** an independent test of imported tokens.

**Symptom.** With one creation loop on each node, no batch of 20,000 tokens committed in 62 s.

**Cause.** The commit required the planned version of the catalog.

**Fix.** It depends only on the subjects of the revocations that could select its tokens. A token with a prefix can commit each of those once. It is part of [one rule](token-lineage-rule.md).

**Cost.** A batch names up to two subjects for each name of a token with a prefix. See the limits of [the rule](token-lineage-rule.md).

**Tests.** `TestImportConflictsOnlyWithARevocationThatMaySelectItsTokens`.
