# Concurrent token creations blocked every action

**Found by** the independent check of the access fixes (`check2-access-concurrent-creations-fill-catalog`). A token with a prefix sent 30 large creations at once to a nearly full catalog. No audit entry fitted afterwards, so every action failed, its own revocation too.

**Cause.** Only the planning node checked the reserve. Since the [fix for starved updates](bug-catalog-update-starved.md), creations no longer conflict, so all planned with the same free space. Replacements did too.

**Fix.** The change carries its size limit, which the system shard checks. A change beyond it fails as a conflict, and is planned again. An audit entry alone is never refused for space, because its log is bounded. Earlier log entries have no limit, and apply as before.

**Cost.** One field in a catalog change, and a scan of the audit records near the limit.

**Tests.** `TestConcurrentTokenUpdatesShareTheCatalogLimit`, `TestSizeLimitAdmitsAnAuditEntryInAFullCatalog`, `TestSizeLimitExcludesTheAuditLog`.
