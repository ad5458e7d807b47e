# A relayout did not move the change feed

**Found by** the design of the [change feed](change-feed.md).

**Symptom.** An insider could block the segments and the superseded values from before their cutoff, also after `offboard`. A consumer that was behind that cutoff
got `unavailable` for the shard until the block ended or its cursor expired.

**Cause.** Relocation covered only what pages and `recent` refer to.

**Fix.** The leader already copied these objects for a removal. It now also copies those from before the first epoch after a relayout, and the verdict counts their epochs. No format changes.
That adds up to an hour of writes to a relayout, about 9% at the full size (calculated). It commits after about 512 values, because the next leader would otherwise copy them again.

Directly after an import of 60,000 keys of 1 KB into 12 nodes, `relocation start --wait` took 40.3, 39.6 and 40.2 s before the change, and 40.6, 39.8 and 40.6 s after it, in alternating runs on a busy machine.
The data directories then had 2,244 to 2,327 MiB, and 2,761 to 2,805 MiB. The duration at the full size is not measured.

| An object that cannot be read | Verdict |
|---|---|
| Skip it, as a removal does | One timeout would make `exposure` certify a copy that has not moved. |
| **Wait until it moves or expires, and skip only one that every holder reports lost** | Adopted. A blocked current value already holds up a relayout, and without a bound. |

The seeds request no relayout, so a trial added one about every 6 s. That found two faults:

- In 1 of 2,000 seeds, a reader took the deletion of a segment that had just been replaced for its loss, and expired the cursor. It now asks a member again, and expires it only if the row is unchanged.
- In 1 of 600 seeds with an operator, the relayouts starved a removal, because each selected the oldest segments again. A removal now goes first.

After those fixes, 3,000 seeds passed, and 799 of 800 with an operator. In the other, the feed's refill exceeded the step's 2 minutes. That seed retains no superseded value, so the refill probably waited for many deleted objects in turn. It passes with a longer timeout.

**Tests.** `TestSegmentThatMovesDuringAReadExpiresNoCursor`, `TestFeedFromBeforeTheCutoffSurvivesABlockOfItsKnownHolders`, `TestFeedNeedsNoCopyFromBeforeARelayout`, `TestRelayoutWaitsForABlockedSegmentAndMovesTheOthers`, `TestRelayoutDoesNotWaitForLostObjectsOfTheFeed`.
