# A duplicate ID made an import drop the real token

**Found by** an independent test of imported tokens.

**Symptom.** A token with a prefix created tokens whose hashes started with the operators' IDs. The successor then left the operators' tokens out.

**Cause.** A creation accepted any hash, and the import kept the first record with each ID.

**Fix.** A creation refuses the ID of another token. Of a file from an earlier release, the command imports the oldest token with each ID. The tombstone of a token excludes only its hash. It is part of [one rule](token-lineage-rule.md).

**Cost.** A token with a prefix that knows an ID of the predecessor can still take it in the successor before the import. The command then names it and exits with 1, and succeeds after its revocation.

**Tests.** `TestSuccessorHasExactlyTheExpectedTokens`, `TestCreationRefusesADuplicateOrReservedID`, `TestKeepingARevokedCreatorKeepsNoForgedRecordWithItsID`.
