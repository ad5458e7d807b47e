# `--revoked-holder` excluded tokens that the person never saw

**Found by** an independent test of imported tokens.

**Symptom.** After a provisional import with `--revoked-holder contractor`, the final import omitted a replacement that had dropped that issuer, and all that it had created.

**Cause.** The command recorded the ID of each excluded token, and an ID selects replacements and descendants.

**Fix.** It records the names that the user gave. It adds only the IDs of tokens that nothing but the file links to those names. It is part of [one rule](token-lineage-rule.md).

**Cost.** None.

**Tests.** `TestSuccessorHasExactlyTheExpectedTokens`.
