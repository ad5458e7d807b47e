# A leader with a stale catalog lowered its successor's roster version

**Found by** a review of [the lease's roster check](bug-outdated-roster-renews-lease.md). No wrong answer was observed.

**Cause.** A seal took the roster version of its leader's catalog. If that was stale, the successor accepted leases from an older roster than its predecessor did.

**Fix.** A seal keeps at least its own group's version. The cost is that members with a stale catalog answer only after they have a newer proof.

**Test.** `TestLeaderWithStaleCatalogKeepsTheGroupsCatalogVersion` in `internal/sim`.
