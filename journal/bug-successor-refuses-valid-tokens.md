# A successor refused valid token IDs and imports

An independent test of offboarding and imports found three refusals, with real processes. The first two were regressions.

| Symptom | Cause | Fix |
|---|---|---|
| `offboard --keep-token` refused the ID of a creator that had been replaced before the move, although the output advised it. | The review knew a revoked ID only from its tombstone, and an import brings none. | A successor also accepts an ID that a trusted token's record names, as after a compaction. |
| A hash that both clusters had registered through the API made the final import refuse every token. | The check for forged records counted the record's own ID. After a patch, it still counted that ID in its children. | The check is gone. |
| After `offboard --revoke-listed admin` with another token, no token could import. | An import needed the successor's first token or its replacement. | Any unrestricted token can import. |

The last two follow from [one rule for imports and revocations](token-lineage-rule.md), which has the cost.

**Tests.** `TestSuccessorKeepsTheTokensOfACreatorWithoutATombstone`, `TestImportAcceptsASecretThatBothClustersHaveAndItsChild`, `TestFinalImportIsPossibleAfterAnOffboardingWithAnotherToken`.
