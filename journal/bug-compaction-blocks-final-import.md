# After a compaction of tombstones, every token import was refused

Fixed. It was found by an independent test of the operator's commands: `compaction_blocks_final_import`.

**Symptom.** A successor had imported provisional tokens, and then revoked 100,000 others at 128 MiB. The final import got 409 permanently, so a token that the predecessor had revoked still wrote.

**Cause.** The import could undo a revocation that the catalog has dropped, so the whole request was refused, also for the tokens that were stored already.

**Fix.** The existing rule for a token that may have been revoked covers this: each new token is listed and left out, unless `--keep-token` names it. The rest of the import proceeds.

**Test.** `TestImportAfterATombstoneCompactionListsOnlyTheNewTokens`.
