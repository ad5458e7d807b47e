# A malformed record broke revocations by ID

**Found by** an independent test of imported tokens.

**Symptom.** After the import of a record with a tab in `earlier_ids`, revocations by ID got no response.

**Cause.** Two functions split the list differently, so a child had more lineages than ancestors, and the handler panicked.

**Fix.** An import accepts only lists of well-formed IDs. A panic also frees the slot of a delegation. It is part of [one rule](token-lineage-rule.md).

**Cost.** None.

**Tests.** `TestImportRefusesMalformedIDLists`.
