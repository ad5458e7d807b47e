# A successor refused valid token IDs and imports

An independent test of offboarding and imports found three refusals, with real processes. The first two were regressions.

| Symptom | Cause | Fix |
|---|---|---|
| `offboard --keep-token` refused the ID of a creator that had been replaced before the move, although the output advised it. | The review knew a revoked ID only from its tombstone, and an import brings none. | A successor also accepts an ID that a trusted token's record names, as after a compaction. |
| A hash that both clusters had registered through the API made the final import refuse every token. | The check for forged records counted the record's own ID. | It skips a record that the import would not store. A provisional token's record is still checked, because it replaces the stored one. |
| After `offboard --revoke-listed admin` with another token, no token can import. | An import needs the successor's first token or its replacement, and the command revokes that like any other. | None. |

**Cost.** An import's check has one more map of the stored tokens.

**Still open.** The third needs a refusal in `offboard`, which could delay an urgent revocation, or a way to pass on the right to import. Neither was tried. `TestFinalImportIsPossibleAfterAnOffboardingWithAnotherToken` is the expected failure.
If the secret in both clusters has created tokens in the predecessor, their records still name a local token, like forged ones. `TestImportAcceptsAChildOfASecretThatBothClustersHave` is the expected failure.

**Tests.** `TestSuccessorKeepsTheTokensOfACreatorWithoutATombstone`, `TestImportAcceptsASecretThatBothClustersHave`, `TestImportRefusesALocalAncestorInTheRecordOfAProvisionalToken`.
