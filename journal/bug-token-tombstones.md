# Revoked tokens fill the catalog (open)

**Found by** the release review (KB54, KB64). After about 600,000 revocations, `token create` is refused.

**Cause.** Tombstones are kept forever.

**Fix.** None was attempted. Gossip needs them to update an old catalog, and they keep a revoked secret from returning.

**Test.** Expected failure: `TestRevokedTokensLeaveCapacityForNewOnes`.
