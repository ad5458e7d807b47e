# `token revoke ID` missed a descendant after the ID's tombstone was dropped

**Found by** an independent test of [an earlier fix](bug-revocation-misses-untraced-descendants.md): `check3-clocks-dropped-tombstone-hides-descendant`.

**Symptom.** B replaced A, and C replaced B. After C was revoked with `--keep-created` and the catalog had filled, `token revoke B` exited with 0, and C's child still wrote.

**Cause.** The lineage that a child records was looked up only for IDs with a tombstone.

**Fix.** An ID that remains only as an ancestor is treated like a tombstone without a lineage: a child gives the lineage, or the revocation is refused.

**Cost.** That refusal, for such an ID from format 1 or 2.

**Test.** `TestRevocationWithoutATombstoneReachesAReplacementsChild`.
