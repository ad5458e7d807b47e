# A token import escaped an offboarding

An independent test of offboarding found two ways, with real processes.

| Symptom | Cause | Fix |
|---|---|---|
| After a disaster move and an offboarding, the final import made copied `admin` tokens work again. | The offboarding could not list the tokens that the first import had left out. | After an offboarding, an import stores a new token only if `--keep-token` selects it. |
| A copy of a first token imported a record that named a trusted token as its creator, so `offboard` trusted it. | Only the command checks the signature. | A review trusts an imported token only if it trusts the importer. |

**What failed.** The first fix let only the cluster's own first token import, and refused a record that named a local token. A record could still name an imported one,
and both checks [refused valid imports](bug-successor-refuses-valid-tokens.md). They gave way to [one rule for imports and revocations](token-lineage-rule.md).

**Cost.** After an offboarding, an import exits with 0 although it leaves out tokens, which it lists.

**Tests.** `TestImportAfterAnOffboardingStoresOnlyKeptTokens`, `TestReviewTrustsAnImportedTokenOnlyWithItsImporter`, `TestRevocationOfAnImporterCoversItsImports`, `TestFinalRecordOfAProvisionalTokenGainsNoRoleAndNamesItsImporter`.
