# A relayout does not move the change feed (open)

**Found by** the design of the [change feed](change-feed.md).

**Symptom.** An insider can block the segments and the superseded values from before their cutoff, also after `offboard`. A consumer that is behind that cutoff
gets `unavailable` for the shard until the block ends or its cursor expires. It gets no gap. A consumer that has caught up, and a new cursor, need none of those objects.

**Cause.** Relocation and the exposure age cover only what pages and `recent` refer to.

**Option.** Not built: the leader could copy these objects in a relayout, as it does for a removal. That would add up to an hour of writes to every relayout, about 9% at the
full size (calculated), for objects that expire within that hour anyway. Counting them in the verdict would let a blocked old value hold up an offboarding.

**Test.** The expected failure `TestFeedFromBeforeTheCutoffSurvivesABlockOfItsKnownHolders`.
