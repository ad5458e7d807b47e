# A token could evict the replicated audit log (open for administrators)

**Found by** a review of the audit log (KB36, KB46). The independent test of the access tools did it with 2,100 refused requests of a token with a prefix.

**Cause.** All entries shared one ring.

**Fix.** Tokens with a prefix have a ring of their own, which costs up to 1 MiB on each node. An administrator without a prefix can still evict entries: a quota for each token would not help, because it can create tokens. `audit` then exits with 2, and the nodes' files keep the entries.

**Test.** `TestTokenWithPrefixEvictsNoAuditEntryOfAnAdministrator`; expected failure: `TestAdministratorEvictsNoAuditEntryOfAnother`.
