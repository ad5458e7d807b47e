# Revoked tokens filled the catalog

**Found by** the release review (KB54, KB64). After about 600,000 revocations, `token create` was refused for good. Any administrator token, also one with a prefix, could cause that.

**Cause.** Tombstones were kept forever. Gossip needs them to update an old catalog, and they keep a revoked secret from returning.

**Fix.** A creation that finds the catalog full commits a horizon, which drops the oldest tombstones. A catalog from before it is replaced, not updated. A ticket or a `token create` checkpoint from before it is refused, and from then on a creation needs a ticket. The first token keeps its tombstone, because each start reads it from the cluster file.

**Cost.** An administrator can deliberately create a token with a forgotten secret. Bounded memory cannot refuse every secret ever revoked and still accept new ones.

**Tests.** `TestRevokedTokensLeaveCapacityForNewOnes`, `TestDelayedCreationCannotRestoreAForgottenToken`.
