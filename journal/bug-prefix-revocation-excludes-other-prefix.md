# A token with a prefix excluded another prefix's token from an import

**Found by** an independent test of imported tokens.

**Symptom.** The administrator of `herald/` revoked a holder, and the import omitted that person's token for `gazette/`.

**Cause.** The subject of a holder had no scope.

**Fix.** A token with a prefix commits subjects of its own, which in a successor include its prefixes. It is part of [one rule](token-lineage-rule.md).

**Cost.** In a successor, a token with several prefixes revokes at most 64 pairs of holder and prefix at a time.

**Tests.** `TestSuccessorHasExactlyTheExpectedTokens`.
