# The checks of the fixes for memory, jobs, small clusters and clocks

Independent tests ran unchanged programs as separate processes: three at 823e91b0, and six after the fixes. [The index](README.md#finds-since-baf784b5) has their finds.
[The patch](independent-check-18.patch) adds their scripts to those of [the earlier checks](independent-check-17.md). They take the program from `SHIFTKV`, and [one command](adapted-scripts/README.md) runs them all.

| Part | Finds | Caused by these fixes | What passed |
|---|---|---|---|
| The core and the upgrade, at 823e91b0 | 3 | | Seven recorded upgrades from baf784b5, six of them with a rollback: 290 faults and 475,417 observations, with TLS, zones, wrong clocks and round trips up to 490 ms |
| Clients and proxies, at 823e91b0 | 8 | | 77,916 writes, 210,765 reads and 209,892 samples of `current` under faults, in all clients and two browsers |
| The operator's commands, at 823e91b0 | 17 | | 232 interrupted jobs, four moves under kills, and the release's backups, archive, checkpoints, cursors and tokens across the upgrade |
| Write ID floors and the feed's expiry | 5 | 2, and a gap in a third | 166,040 observations with a retention of 1 to 2 s |
| Rotation, recovery and storage | 3 | 1, and a gap in a second | Seven recorded runs with full, frozen or slow disks, and 23 crashes during the scrubber's repairs |
| Jobs and tokens | 5 | 1 | 120 repetitions of interrupted imports across two moves |
| The listener | 3 | 3 | curl, browsers, nginx and haproxy on slow links |
| Longer routes, and the upgrade again | 2 | 1 | Five recorded upgrades with a rollback, two of them at a8915a61 |
| Removals, tombstones and the playbook, at fb064c7c | 1 | 1 | 34 removals on 7 to 11 nodes with absences and cancelled drains. Six more checks found a shard unavailable, probably because they killed a minority just after a return. |

No recorded history had a lost write or a stale read. Two with wrong clocks had [a `complete_until` after a missing write](bug-measurement-advances-complete-until.md): one at 823e91b0, and one during a rollback, which is attributed to the release's nodes without a control.

**No independent test has run** [the removal beside a lost value](bug-small-cluster-stops-rotating.md), which needs about 36 nodes, the eviction of future results,
the fix for a paused waived node, the admission beside a blocked key, the shards' share of memory after its correction, the prefix `conditional-`, or the feed's window on slow links. Those that answer a find pass its script.

## Failures of CI

| Step | Cause |
|---|---|
| The race detector | A race within a fake of the archive's tests, which is fixed. Later [the detector itself crashed](race-detector.md) in that package, with `ThreadSanitizer: CHECK failed`. |

## Changed tests

Each verdict is that of someone who did not write the change, from its diff. The tests that are not listed are as strict as before, or stricter.

| Test | Verdict |
|---|---|
| `TestRosterChangesAndResetsUnderFaults`, `TestLaterWritesWinOverNamedImportsAcrossResets` (795367e2) | Slightly weaker: the opening may take 7 minutes after any switch of the system shard, also once its horizon has passed. |
| `TestFeedKeepsSupersededValuesForExactlyItsRetention` (32949447) | Slightly weaker: it waits 15 s for the deletions, instead of 5. |
| `TestReadAcrossSitesTakesOneRoundTrip/no_zones` | **Looser:** its limit on the median omits the reads of uneven groups. `TestGroupsWithoutZonesFavorNoSite` covers the draw. It still fails its ratio on 1 of 24 other seeds, which is untraced. |
| `TestIdleFeedIsCompleteUntilTheRequest` | Changed contract: the time may be about 65 ms early, and still never late. |
| `TestWritesResumeAfterAClockJumpThatFilledAShard`, `TestOneTokenLeavesRoomForLateResults` | No longer expected failures, but only at format 8. The first waits 20 minutes instead of 1. |
| `TestUnreservedStopOutsideALargeZoneIsApprovedWithManyShards` (deleted) | It was an expected failure. Two tests cover its halves, and none the whole. |
| `TestRunsWithoutAJobLeaveTwoRecordsAndDisplaceNoJob` (deleted) | Its records no longer exist. Its successor does not check what aborted runs without a job leave. |
| `TestRefillOfSmallValuesNeedsNoStream` | Stricter at format 8. It lost its checks of format 7, which are now in `TestRefillWithoutStreamsIsReportedBeforeTheFinalization`. |
