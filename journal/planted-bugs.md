# Planted bugs

Passing seeds say little unless the simulator fails on wrong code. So 42 bugs were planted, one at a time, in a copy
of commit 56838f7. A seed or a script catches every one. The random search ran on 42 of them: it caught 18 and
missed 24.

## Method

Each bug is an edit of a few lines, compiled in with `go test -overlay`. The random search ran seeds from 1 upward, and
started no further seed after 200, or after the tenth failure. Its column gives the lowest failing seed, and the failures
among the seeds that ran. Without a bug, seeds 1 to 200 pass. Any change to the protocol changes what a seed does, so the
seed numbers hold only for that commit.

The script column names a test that was seen to fail with the bug and to pass without it. An empty cell means that the
scripts were not run on that bug. The scripts are in `internal/tstore/recovery_*_test.go` and `internal/sim`.

## The barrier

| Bug | Random search | Script |
|---|---|---|
| A member reads its state without a barrier | seed 1; 17 of 17 |  |
| A barrier needs one reply less than a majority | seed 1; 10 of 31 |  |
| A read joins a barrier that is already running | seed 3; 13 of 120 |  |
| The key list starts at the responder's applied index | seed 1; 12 of 31 |  |
| A member answers a read replica's sync without a barrier | seed 9; 10 of 54 |  |
| A recovering member answers barriers | **missed** in 200 | `TestRecoveringMemberAnswersNoBarrier` |
| A reply reports an unsynced entry as acknowledged | seed 5; 9 of 200 | `TestBarrierReplyOmitsUnsyncedEntries` |
| The commit inference counts an entry that arrived in a later term (Raft's figure 8) | **missed** in 200 | `TestBarrierInfersNoCommitFromEarlierTerm` |
| The commit inference counts acknowledgements of different terms | **missed** in 200 | `TestBarrierInfersNoCommitFromMixedTerms` |

## Syncs, restarts and rotation

| Bug | Random search | Script |
|---|---|---|
| A follower acknowledges an entry before its sync | seed 5; 11 of 36 | `TestAcknowledgementWaitsForSync` |
| A candidate requests votes before its term is synced | **missed** in 200 | `TestVoteRequestsWaitForSyncOfTerm` |
| A Raise reply does not wait for a pending sync | **missed** in 200 | `TestRaiseReplyCoversPendingSync` |
| A member stops being recovering before its final term is synced | **missed** in 200 | `TestMemberIsRecoveringUntilFinalTermIsSynced` |
| A restarted member is not recovering | seeds 123 and 177 (see below) | `TestRecoveringMemberGrantsNoVote` |
| A recovery needs a majority, not majority + k | **missed** in 200 (seed 93 failed only for lack of a relocation) | `TestDeadMemberLimit` |
| A predecessor is deleted before its successor is established | **missed** in 200 | `TestPredecessorStaysOnDiskUntilSuccessorIsEstablished` |
| A group is established at majority + k holders, not majority + 2k | **missed** in 200 | `TestGroupIsEstablishedAtHandoverQuorum` |
| A successor installs its pre-copy without the seal | seed 1; 16 of 19 |  |

## Simpler recovery rules

| Bug | Random search | Script |
|---|---|---|
| There is no fence set | **missed** in 200 | `TestFenceSetOfVoterCancelsForgottenVote` |
| A Raise does not end a candidacy | **missed** in 200 | `TestRaiseEndsCandidacy` |
| A member's fence set omits its own incarnation | **missed** in 200 | `TestOwnIncarnationReplacesLostFenceSet` |
| A recovered member takes the highest term, without adding 1 | **missed** in 200 | `TestRecoveredTermExceedsRaiseReplies` |
| A vote counts with any fence set | **missed** in 200 | `TestVoteWithSmallerFenceSetIsDropped` |
| A Raise adds 1 to the responder's own term | **missed** in 200 | `TestRaiseExceedsEveryQueriedTerm` |
| The floor comes from the Query replies | **missed** in 200 | `TestFloorCoversCommitBetweenRounds` |
| The floor does not filter vote responses | **missed** in 200 | `TestVoteResponsesAreDroppedBelowFloor` |
| A barrier reply omits the floor | **missed** in 200 | `TestBarrierReplyReportsFloor` |
| An empty log is blank only beside a newer one | **missed** in 200 | `TestEmptyDisksFormNoQuorum` |
| A repeated recovery keeps a higher floor (blocks progress only) | **missed** in 200 | `TestRepeatedRecoveryLowersFloor` |
| A member without state does not count in a recovery (blocks progress only) | **missed** in 200 | `TestMembersWithoutStateCountInQuorum` |

## The index, the p-store, maintenance and the coordinator

| Bug | Random search | Script |
|---|---|---|
| A write skips the check of its write ID | seed 1; 17 of 17 |  |
| A swap ignores the old seeds | seed 1; 15 of 25 |  |
| A swap drops records that are newer than its version | seed 1; 17 of 17 |  |
| An import ignores a concurrent write of an imported key | **missed** in 200 | `TestImportDuringWriteKeepsTheWrite` |
| A conditional write trusts a lookup in a replaced page | seed 12; 10 of 145 |  |
| The watermark ignores pages | seed 8; 13 of 188 |  |
| The watermark ignores `recent` | **missed** in 200 | `TestWatermarkStopsAtOldestLiveObject` |
| A write may refer to a value below the watermark | **missed** in 200 | `TestReferenceBelowWatermarkIsRefused` |
| A rewrite deletes the old objects after a rejected swap | seed 3; 10 of 155 |  |
| Neither the holder nor the reader checks the digest | seed 4; 13 of 51 |  |
| A holder acknowledges a copy before its sync | seed 104; 1 of 200 | `TestSavedValueSurvivesLossOfUnsyncedCopies` |
| A write that timed out after its proposal is reported as failed | seed 6; 13 of 33 |  |

## What this showed

- **The random search finds the bugs that ordinary traffic exposes, and none of the 12 simpler recovery rules.** Most of
  those need several specific messages to be delayed around one disk fault, and seeds 1 to 300 had only 155 old, empty
  or unreadable disks in total (at commit 674014a). The scripts, not the seeds, are the evidence for the recovery rules.
  200 seeds is a small sample: a miss does not show that 100,000 seeds would miss too.
- **A rare catch needs a script too.** One seed in 200 caught the unsynced copy, and it is not among the 100 of the
  quick set, so a script was added.
- **A bug can stall the simulator.** With restarted members that are not recovering, two seeds reported two leaders in one
  term, but other seeds were still running at the 200 s timeout, so that row has no share.
- **A second check can hide a bug.** `startCampaign` refuses to campaign below the floor, so the script for the filter
  on vote responses calls the `RawNode` directly.
- **A script can stop detecting its bug.** The first script for mixed terms read through the member with the older
  entry. It failed as intended, until the barrier was rewritten to infer from the newest term. Then `applyThrough`
  rejected the wrong position, and the script passed with the bug. It now reads through the member with the newer entry
  too. Plant the bugs again after a change to the barrier or to recovery.
- **Four scripts check a rule, and not a wrong answer:** the vote request, the final term, and the two on releasing a
  predecessor. `TestDeadMemberLimit` likewise checks that a group waits.

## Tests that could not fail

An audit listed checks that passed without their fix, or had been loosened. Each row was run with and without its bug.

| Planted bug | Test | Result with the bug |
|---|---|---|
| A Raise adds nothing to the fence set | `TestRollbacksForgetNoVoteWriteOrSealInRandomSchedules`, new | 13 of 300 schedules. The earlier schedules missed it in 4,000. |
| A recovered member has no floor | The same | 65 of 300 |
| A read does not wait for a seal | The same | 4 of 300 |
| A recovered member takes the highest term, without adding 1 | The same | **Missed**, and left to its script |
| No sweep below the watermark | `TestWatermarkSweepCollectsValuesWhoseDeletionsAreLost`, new | Fails |
| The default retention lasts a day | `TestSpaceOfDeletedValuesReturnsAfterTheDefaultRetention`, new | Fails |
| The feed expires by the leader's own clock | `TestSeeds` | At least 8 of 300 seeds |
| The same, only while the leader has no cluster time | `TestSeeds` | **Missed** in 1,000 |
| Neither check of a lease's roster version | `TestOutdatedRosterGivesTheOldGroupNoLease` | A false absence. It passes if only `CoversRoster` lacks its check. |
| The same | `outdated_roster_renews_lease_after_reset` on 26 real nodes, with [its patch](adapted-scripts/outdated_roster_renews_lease_after_reset.patch), which blocks the public ports during the removal | A stale read and a lost write, in one run. One run without the bug exits with 0. |
| A recovery asks no witnesses | `TestFoundersWithOldDisksWaitForTheAddedNodes`, `TestGroupOfOneRecoversOnlyWithTheWholeRoster` | Both fail. |
| A recovery ignores beacons | `TestFirstNodeFromBeforeGrowthDoesNotServeAlone`, on real processes | Fails |
| A draw prefers near nodes | `TestGroupsWithoutZonesFavorNoSite`, new | 81 uneven groups of 120, against 11 to 24 |

Independent random steps almost never forget a vote during an election, so the new schedules build each round around one rollback, and draw the rest.

The seeds had excused any expired cursor once half of the clocks had been wrong by 30 minutes, in any directions. They now do so only if a majority's clocks have spanned the retention. 2,500 seeds pass.

`TestReadAcrossSitesTakesOneRoundTrip/no_zones` failed on 4 of 16 other seeds, because its absolute limit assumed even groups, which only zones give. That limit now leaves out the groups whose majority is at another site.
Of 24 further seeds, one still fails the other limit, with a median of 1.56 round trips at one site. That is not traced.
`TestHotShardWithWritesFailsNoRead` passed on 70 other seeds, and the case with a tenth of the nodes blocked on 16.
