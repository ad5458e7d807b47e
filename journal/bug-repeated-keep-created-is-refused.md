# The final import refused a repeated `--revoked`

**Found by** an independent test of imported tokens.

**Symptom.** The manual said to repeat `--revoked` with `--keep-created`, but the final file lacked that ID, so the command refused it.

**Cause.** The successor did not record that revocation, and the command compared the names only with the file.

**Fix.** The successor records it, so it need not be repeated. A name must be known to the file or to the successor. It is part of [one rule](token-lineage-rule.md).

**Cost.** One dry run if the file lacks a name.

**Tests.** `TestImportRecordsARevocationThatKeepsCreatedTokens`.
