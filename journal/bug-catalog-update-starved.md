# Any administrator token could starve changes to the cluster

**Found by** a review of the [fix for starved revocations](bug-revocation-starved.md). While a token with a prefix sent actions in a loop, `node remove` never committed.

**Cause.** Each update was conditional on the version of the whole catalog, which every token and every audit entry raises.

**Fix.** The system shard now rejects an update only if its actor is revoked, or if something that it may have read has changed. Audit entries and unrelated tokens do not count.

**Cost.** One scan of the roster's records for each update.

**Tests.** `TestTokenWithPrefixCannotStarveARemoval`, `TestCatalogChangeConflictsOnlyWithWhatItMayHaveRead`.
