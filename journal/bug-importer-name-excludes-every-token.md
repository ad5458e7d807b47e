# A revoked name made an import store nothing

**Found by** an independent test of imported tokens.

**Symptom.** After `token revoke --holder alice`, an import with her new token stored no token, and exited with 0.

**Cause.** The import compared the revoked holders with the issuer that it had just added.

**Fix.** The importer is no issuer, and an import reads only the claims of a record. It is part of [one rule](token-lineage-rule.md).

**Cost.** `token list` shows the importer in `local_ancestors` only.

**Tests.** `TestSuccessorHasExactlyTheExpectedTokens`.
