# A token could evict the replicated audit log

**Found by** a review of the audit log (KB36, KB46). The independent test of the access tools did it with 2,100 refused requests of a token with a prefix.

**Cause.** All entries shared one ring.

**Fix.** The first fix gave tokens with a prefix their own ring, which left administrators. A quota for each token would not help, because a token can create others. Now an entry that leaves a ring enters an overflow area. That evicts along the tree of creators, always from the largest subtree, and last from a token's most frequent action.

**Cost.** Up to 2.3 MiB on each node, and up to 160 bytes of each entry's 1 KiB. The log stays bounded, so a flood still reduces others to an equal share, and can evict the entries of its own subtree. `audit` then exits with 2.

**Tests.** `TestTokenWithPrefixEvictsNoAuditEntryOfAnAdministrator`, `TestAdministratorEvictsNoAuditEntryOfAnother`, `TestAuditFloodThroughManyTokensDisplacesOnlyItsOwnEntries`.
