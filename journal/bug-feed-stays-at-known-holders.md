# A relayout did not move the change feed

**Found by** the design of the [change feed](change-feed.md).

**Symptom.** An insider could block the segments and the superseded values from before their cutoff, also after `offboard`. A consumer that was behind that cutoff
got `unavailable` for the shard until the block ended or its cursor expired.

**Cause.** Relocation covered only what pages and `recent` refer to.

**Fix.** The leader already copied these objects for a removal. It now also copies those from before the first epoch after a relayout, and the verdict counts their epochs. No format changes.
That adds up to an hour of writes to a relayout, about 9% at the full size (calculated). It commits each copied segment at once, because the next leader would otherwise copy it again.

Directly after an import of 60,000 keys of 1 KB into 12 nodes, `relocation start --wait` took 40.3, 39.6 and 40.2 s before the change, and 40.6, 39.8 and 40.6 s after it, in alternating runs on a busy machine.
The data directories then had 2,244 to 2,327 MiB, and 2,761 to 2,805 MiB. The duration at the full size is not measured.

| An object that cannot be read | Verdict |
|---|---|
| Skip it, as a removal does | One timeout would make `exposure` certify a copy that has not moved. |
| **Wait until it moves or expires, and skip only one that every holder reports lost** | Adopted. A blocked current value already holds up a relayout, and without a bound. |

**Tests.** `TestFeedFromBeforeTheCutoffSurvivesABlockOfItsKnownHolders`, `TestFeedNeedsNoCopyFromBeforeARelayout`, `TestRelayoutWaitsForABlockedSegmentAndMovesTheOthers`, `TestRelayoutDoesNotWaitForLostObjectsOfTheFeed`.
