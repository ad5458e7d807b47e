# A completed revocation was lost with a large zone

Fixed. Found by an independent test of access (`revocation_is_lost_with_large_zone.py`): `token revoke` exited with 0 while the second zone was cut off, and the token worked again after the loss of the first.

**Cause.** Catalog changes and floors skip the zone confirmation, so that a lost zone can be removed.

**Fix.** The revocation still commits at once. But a shard, the system shard too, counts as pending until a no-op after it has its confirmation. That needs no new format.

**Cost.** One more commit in each shard whose group has a critical zone. While no second zone answers, `token revoke` and `offboard` wait, although the token is refused.

**Test.** `TestRevocationIsPendingUntilASecondZoneHasIt`.
