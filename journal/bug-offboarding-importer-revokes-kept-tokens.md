# Offboarding an importer revoked every imported token

**Found by** an independent test of imported tokens.

**Symptom.** `offboard --holder alice` revoked all that she had imported, despite `--keep-token`, and no import could restore them.

**Cause.** Her name was an issuer of every record.

**Fix.** An offboarding selects by holder and issuers only. Its review lists an imported token unless the importer is trusted or kept. It is part of [one rule](token-lineage-rule.md).

**Cost.** A forged token works until `--revoke-listed` or a revocation ends it. `offboard` exits with 2 until then.

**Tests.** `TestOffboardingOfAnImporterListsItsImportsUnlessItIsKept`.
