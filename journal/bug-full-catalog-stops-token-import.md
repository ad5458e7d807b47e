# A successor with the same `memory_limit` could not import all tokens

Fixed. It was found by an independent test of the operator's commands: `full_catalog_move` and `full_catalog_final_import`. [The limit on the catalog's memory](bug-token-catalog-exceeds-memory-limit.md) caused it.

**Symptom.** With 128 MiB and 40,000 tokens, `token import` exited with 1 after the predecessor's retirement, and 2,001 tokens were missing.
After a disaster, the final import failed too, and a token that the predecessor had revoked still wrote.

| Cause | Fix |
|---|---|
| The importer's chain adds about 7% to each token's weight. | An import may take an eighth more memory than a creation. |
| The final record of a token was counted beside its provisional one. | The plan subtracts the records that it replaces. |
| The provisional tokens were revoked only after every batch was stored. | They are also revoked after a failure. |

**Cost.** An imported catalog can be an eighth larger, so the revocation of all of it can exceed a small limit by more: one independent run reached 148 MiB with 41,001 tokens and a limit of 128. The successor then creates no token until others are revoked.

**Limit.** A dry run checks no capacity. An importer with a long chain, or a catalog near its fixed 41 MiB, can still fail. The error names the remedies.

**Test.** `TestSuccessorWithTheSameMemoryLimitImportsAFullCatalog`.
