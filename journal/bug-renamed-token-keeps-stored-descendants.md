# Revoking a renamed token misses what it created before the upgrade (open)

**Found by** the independent check of the revocation by ID.

**Cause.** Descent before format version 3 is inferred from names, which `--new-holder` changes.

**Fix.** None yet. `token revoke --holder` with the old name covers them.

**Test.** Expected failure: `TestRevocationOfARenamedTokenReachesItsStoredDescendants`.
