# A removal left all copies of a value in one zone

**Found by** an independent test of the operator's commands.

**Symptom.** While a node of zone a was unusable, `node remove` removed a node of zone b before a new one there had the copies. 1,005 of 8,000 values then had all their copies in zone a, and a salvage after its loss was incomplete.

**Cause.** An object with too few copies outside a zone counted as one copy short. Below 30 nodes, a removal needs only a majority of the copies, and the command waits for as many as the usable nodes can hold. One unusable node therefore hid the deficit.

**Fix.** While a node of another zone is being removed, an object whose counted copies are all in one zone is reported with fewer copies than a removal requires. The repair takes those pages first.
A lower count at all times was rejected, because it would refuse stops and replacements that change no zone's copies.

**Cost.** The removal waits until a remaining node outside the zone has the copies, or all of those are absent or draining. Meanwhile `status` shows that lower count, and `ok-to-stop` can refuse.

**Tests.** `TestRemovalWaitsForACopyInASecondZone` and `TestCopiesInOneZoneCountLessWhileANodeOfAnotherIsRemoved`.

**A returned node.** The same test removed the last copies of zone b while its other node had returned, but was still absent: 300 of 300 values were left in zone a. Objects need no copy in a zone whose nodes are all absent.
A removal now waits, for up to an epoch, while only absent nodes make a second zone usable. The end of the absence then starts a count. Counting absent nodes in the rule above was rejected, because a lost zone could then not be removed in batches.
`TestRemovalWaitsUntilTheSecondZoneIsNoLongerAbsent` shows it.
