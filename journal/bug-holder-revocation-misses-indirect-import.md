# A revocation by holder spared an indirectly imported token

**Found by** an independent test of imported tokens.

**Symptom.** A child of the contractor's token imported an edited file. `token revoke --holder contractor` exited with 0, and the imported token still worked.

**Cause.** The import added only the importer's holder to the issuers. The new model found the same gap for the ID of an imported importer's creator.

**Fix.** `Importers` and `ImporterAncestors` have the importer's whole chain, and descendants inherit them. It is part of [one rule](token-lineage-rule.md).

**Cost.** An imported token stores those names. Both fields need format 8.

**Tests.** `TestSuccessorHasExactlyTheExpectedTokens`, `TestNoTokenEscapesARevocation`, `TestFinalRecordOfAProvisionalTokenEndsWithItsImporter`.
