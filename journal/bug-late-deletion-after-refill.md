# A late deletion could remove a refilled copy

**Found by** a check of deletions in the simulator: in 6 of 130 operator seeds of an independent test, and in 1 of 99 with the project's own check.

**Symptom.** A reference listed a holder that had deleted its copy, and every count included that copy.

**Cause.** A put deletes the copies that sync too late to be listed. A repair may list the same node before that notice arrives, so a holder ignores such notices up to the newest epoch that it has repaired.
That epoch was on its disk, and an old or empty disk lacks it.

**Fix.** A process ignores those notices until it has compared its disk with the shard, and from then on for all objects up to the shard's epoch at that time. No earlier process can have added a later object.
Raising the epoch in the refill instead would miss a copy that a read has restored, and a repair that commits late.

**Cost.** The unlisted copies of the epoch in which a node starts stay until the watermark passes them.

**Test.** `TestRefilledCopiesSurviveDelayedDeletions`.
