# Review of the tests that changed after 17a5f10

The reviewer wrote none of the changes. Tests that only gained cases or seeds, or followed a new signature, are not listed.
A verdict that names no run comes from reading the change.

| Test | Verdict | Evidence |
|---|---|---|
| Three compatibility tests left out the current format | **Loosened** | Restored, with the fixture of format 3. |
| httpapi `expectProblem` required no `write_id` with `not_attempted` | **Loosened** | Restored for requests that have an ID or reach the backend, and passes. |
| `TestHotWrittenKeyStaysWithinLoadRatio` waits for every shard's first rotation | As strict | The old setup counted readiness polls. It exceeds the limit on 2 of 6 seeds at 17a5f10, and on 4 now, its own included. The new one fails if the write relay never changes. |
| `TestFreshValuesSettleInBatchesAndLeaveNoGarbage` syncs first | As strict | The old one passes too. The new one fails without deletions. |
| `waitForFence`, `FuzzHandleMessage`, the probing simulation | As strict | The old ones pass too. |
| Urgent relocation, unresolved neighbors, slow disks, `overload-onset`, joins, the read rate, the harness's verdict | As strict, or stricter | |
| `TestEveryRunningNodeKeepsItsLease` | Changed contract | The old case "half down with the system shard" fails: [new processes need two thirds](bug-old-disks-renew-lease.md). |
| Divergence tests: 11 nodes, and an acknowledgement | Changed contract | With 7 nodes, two tests time out in their setup, because the shard waits for the intact disk. |
| `TestLostShardIsRestoredAlone`, `runResetScript` | Changed contract, with a gap | A reset keeps the survivors' state. No test of real processes restores a shard from the backup alone any more; the simulator still covers the empty reset. |
| `unknown` or `not_attempted` for `failed`; declared sizes; cluster IDs; no `fetchSendsOnce` | Changed contract | Each case still requires one exact outcome. |
| Imports have IDs and runs, and a restore ends a checkpoint | Changed contract | The held request or swap is still the import's. |
| Writes into one zone, a damaged record, unconfirmed tokens, peer messages of earlier formats | Changed contract | The first three now require the refusal. Peer messages are never stored. |

## Reproduction scripts

Exit code 1 means that the bug showed.

| Adapted script | Verdict | Exit code at 17a5f10 |
|---|---|---|
| `aborted_streamed_upload_is_stored`, `remove_through_own_node_fails`, `saved_write_fails_after_restore`, `ready_before_refill_has_started --low-disk` | As strict | 1 |
| `kb8_kb15_all_copies_in_one_zone` | Changed contract: a write may be refused during the cut | 1 |
| `clients-refused-upload-is-unknown` | Changed contract: `unknown`, with the 401 within 6 s | 1 |
| `replicas_diverge_permanently` | As strict | 0, as its fix is older; 1 at 3741562 |
| `restore_replaces_lost_page` | Changed contract: needs `--accept-data-loss`, and must then succeed | 2 (timeout); 1 with a longer timeout and without its final diagnostic commands |
| `kb63_import_on_slow_disks`, `status_with_blocked_peer_tcp`, `restore_overwrite_on_full_disks`, `reset_keeps_minority_state` | New | 1 |

## New tests that nobody had seen fail

Each fix was disabled: table repair, disk reserve, log queue, shutdown, health reports, beacons, import runs, audit, tokens, redaction, and the JavaScript client.
Every test failed, with two exceptions:

| Fix | Why its test passed | Now fails without it |
|---|---|---|
| The flush at an exhausted reserve | The reclaimer's pass after `Open` also flushed. | `TestUnflushedWritesDoNotKeepTheReserveExhausted`, which waits for that pass |
| The longer key of a placeholder block | No block of `TestEveryCopyOfATableCanBeReplaced` needed it. | `TestPlaceholderExistsForEveryBlockSizeNear64KiB` |

Another independent reader checked a later change. `TestResetCanBeRepeatedAfterItsSourceIsLost` keeps every assertion, and its old schedule is now `TestRepeatedResetKeepsTheStateOfThePredecessor`.

# Review of the tests that changed after f5f1d7e

Again, the reviewer wrote none of the changes. Expected failures that became ordinary tests with the same schedule are not listed.

| Test | Verdict | Evidence |
|---|---|---|
| `isInformedHolder` in the loss oracle | **Too loose** | It excused a holder after the seal of any branch, and then held no member of the successor responsible. The seal must now descend from the write, and every stored state with the write counts. 2,100 seeds past the bound pass. |
| `hasSnapshotAt` | Correct | It needs the stored position, and that this disk applied that very entry. |
| `TestResetRenewsLargeValuesOverSlowLinks` read at full link speed | **Loosened** | Restored, and passes. A read with two hops exceeds its timeout there, so a change of timing can fail it. |
| `TestLargeWriteIsSavedOverASlowLink` drops aborted uploads | As strict | A real link does too, and a duplicate that is not aborted still takes its share. |
| Tickets in three tests, the chunk key, the keystream test, the count of authorizing calls, seeds in a synctest bubble | As strict | The keystream tests fail with a fixed keystream. |
| Uncounted pages, the intermediate key, the repeated reset, very slow syncs, and the tests of tombstones and unstarted nodes that moved to the simulator | Stricter | |
| A lost system shard is read by a salvage; refusals of a repeated token file, of a part or a copy after a reset, and of a part with an equal head | Changed contract | Each case requires one exact outcome. |

| Adapted script | Verdict |
|---|---|
| `kb16_lost_majority_is_salvaged` | **Loosened**: it waited 3 s before the loss. A write directly before it must now be restored or listed, which passes. |
| `parts_join_equal_head` | **Too loose**: any failure passed. It now requires the message about skipped keys, and passes; 1 at f5f1d7e. Parts that timed out need two repetitions. |
| The reset scripts with write IDs, the salvage scripts with `--survivors`, `all_addresses_changed` with `peer_addresses` | Changed contract, with the same checks or stricter ones |
| Three `disks_` scripts, `tools-replace-lost-only-holder`, `remainder_rotation_without_one_node` | New, and they replace none |
| `remainder_alerts`, `remainder_untraced` | Measurements, whose exit code shows nothing |

Each new test that nobody had seen fail did so once its fix was disabled: removals, first joins, assumed starts, the resumed part, the import buffer,
exclusive uploads, the large cache, doublewrite files, the log scan, repaired blocks and retained members.
The refusal of an old token checkpoint had no test, and now has `TestCreationFromBeforeTheHorizonCannotBeResumed`.

| Process test | Dependence on timing, now removed |
|---|---|
| `TestSurvivorsOfALostClusterAreSalvagedIntoANewOne` | It failed in 1 of 24 runs under load, with an unexpected loss. Slow syncs reproduce that: the survivor gets no copy of a large value. The first node now stops before the writes. |
| `TestExpiringTokenSalvagesARestartedSurvivor` | By reading: nothing forced the survivor to store the commit. |
| `TestRepetitionCompletesEachInterruptedOffboarding` | By reading: a failed attempt counted as a step. |
| Two tests of parts that time out | By reading: the message names only the last failure, which can be a transient one. |

`TestResetComparesTheTimeOfABackupWithoutVersions` is stricter: it expected the loss of the survivors' value, and now expects a refusal and then that value.

# Review of the tests that changed after 744e0c8

The reviewers wrote none of the changes. The first two tables come from reading them, and from running the scripts.

| Test | Verdict | Evidence |
|---|---|---|
| `TestSmallWriteFailsAtOnceWhileTheSmallZoneIsFull` | **Weaker** on the outcome, otherwise stricter | It allows `unknown`, because a duplicate of a refused proposal may commit. It requires a quick `disk-full` that resolves as `failed`. The earlier assertion is again an expected failure, `TestSmallWriteHasAKnownOutcomeWhileTheSmallZoneIsFull`. |
| `TestMemoryBudgetsFitInTheMemoryLimit` | A tighter limit, but **weaker** on the cache | It assumes that the cache shrinks. Real nodes peaked at 116 of 128 MiB. The earlier sum, with a full cache, is asserted again, and passes. |
| `TestPlacementIsExposedAfterAClockStepDuringAnOutage` | Weaker, with reason | Its group really was new. It now stores a value, and accepts "cannot tell". |
| `TestPartsThatAreRepeatedAfterAnInterruptionKeepLaterWrites` | Changed contract | It is stricter on the data, and needs a flag to complete. |
| Assumed starts and the lost response of the last part | Stricter | The latter injects an error instead of a timeout. |
| `TestStartGenerationValidatesFloors` | As strict, for a wider limit | |
| The overload cases of the hedging model, the congested blocked key, removals, the killed backup | Stricter | The model's surveys take no time and lose nothing. |
| Concurrent replacements, the hung disk, the abandoned move, a removed node's key, the killed export | As strict | |

| Adapted script | Verdict |
|---|---|
| `terminated_reading_part_keeps_start` | The same check of the data, but it accepts a refusal |
| `new_import_ignores_killed_part` | **Weaker**: any first failure passes. The script was not kept, so it was not corrected. `TestKilledPartOfACompleteImportDelaysNoOtherImport` requires the exact status of each refusal. |
| `killed_backup_leaves_any_hidden_file` | Stricter |
| `unmeasured_clock_adapted` | Stricter. It exits with 0, and with 1 at 744e0c8. |

## The overload detector's test in 94cf6b2

A reader who did not write it checked `TestClusterIsOverloadedOnlyWhileMostNodesRefuseMostReads`.

| Cases | Verdict | Evidence |
|---|---|---|
| No signal: brief congestion and two floods | As strict | Their latency meets the new condition, so that does not mask the earlier ones. They fail without the survey, with a share of 25%, or with one refusal for each answer. |
| A signal within 1 s | Changed contract, with a gap that is now closed | It needs slow answers, because the same counts with fast ones are [the bug](bug-blocked-page-signals-overload.md). It had only the full target latency, and now also three quarters, which fails with a `minAnsweredShare` of 0.75. |

## New tests that nobody had seen fail

Each fix was disabled, in parts: revocations of descendants, long names, upload progress, the overload detector and its signal, the removal with blocked TCP, and the JavaScript client.
Every new test of those fixes failed for at least one part, or, if it guards against a side effect, with a wrong limit or condition. The removal of these parts failed none of them:

| Part | Now fails without it |
|---|---|
| The latency that a read passes to the overload detector. With zero, no node ever signals. | `TestSlowAnswersAndRefusalsOnAllNodesSignalAClusterOverload`, which also covers the count of refusals |
| The call of the format 1 check in `RevokeTokens` | `TestRevokeTokensChecksFormat1ChildrenOnlyInAFormat1Cluster` |
| The cache of names in a review, whose commit had no test | `TestReviewNormalizesARepeatedIssuerOnce` |
| JavaScript: halving the retry budget, and the signal in a refusal without a request ID | A new test in `read.test.ts` |
| JavaScript: reviews of uploads from 16 KiB on | The case of 128 kbit/s with an endpoint list in `shared-link.test.ts` |

# Review of the tests that changed after cc7fc4f

| Test | Verdict | Evidence |
|---|---|---|
| `runFaultPhase` (internal/sim/seed.go) | As strict on coverage and safety; a longer time limit for one class of seeds | The pass condition is the same expression. The new branch runs only where the old code failed (180 s, no flush, no object on any disk), so only for large-budget seeds, and at most once. It restores the base fault rate, and ends at the first relocation (seed 7295: 203 s in all). With the relocation counter disabled, or with an added size that stays fresh, seed 7295 fails at 360 s. Seeds 7295, 8902, 9068 and 10036 pass. The check for objects sees only the disks at 180 s, so a run whose objects had all been collected would get the second phase too. |
| `TestMemoryBudgetsFitInTheMemoryLimit` | Stricter | It keeps the limit of a half, and adds the sum and limit of 744e0c8 as an ordinary assertion, with the current `ComputeResultLimit`. Passes. |
| `TestPlacementIsExposedAfterAClockStepDuringAnOutage` | Stricter than at cc7fc4f | Its assertion is unchanged. It also requires that the age is flagged as a lower bound, and fails if `HasUncertainTimes` returns false. `OldestPlacementAt` itself stays too late, because the step is unknowable. |
| `TestSmallWriteFailsAtOnceWhileTheSmallZoneIsFull` | As strict | Only the setup was extracted. `TestSmallWriteHasAKnownOutcomeWhileTheSmallZoneIsFull` has the loop and expected failure of 744e0c8 unchanged. Both pass. |
| `TestClusterIsOverloadedOnlyWhileMostNodesRefuseMostReads` | Stricter | The five cases are unchanged, and one is added. Passes. |
| JS `shared-link.test.ts`, 2000 reads | As strict (read, not run) | `expectFailure` makes the same `assert.ok` and `t.todo` calls in the same order. |
| TestSomeNodeAlwaysExportsASurvey (246bf21) | as strict | Its body moved to requireSurveyInEveryScrape. Same sizes (13 to 40), running count (nodeCount/2+1), 40 scrapes 15 s apart and assertion; activeCount = nodeCount marks no node as draining. |
| 1cd9bfb, 669a5fb | no existing test changed | Their diffs of *_test.go files only add lines (imports, helpers, new tests). |
| TestPartThatARestoreRefusesBeforeItsFirstBytesKeepsTheStart (36412ba) | As strict for lost writes; weaker for recovery, by design | The refusals and requireContent(expected) are unchanged. It no longer requires that the next import works without a flag; the changelog records that cost. The added pass checks only exit codes. On real nodes (import_scenarios.py --only slow_part) that pass keeps later writes. |
| TestPartsShareTheirStartAfterARefusalForAnAssumedStart (36412ba) | Stricter | An expected failure became assertions, for 3 ways to stop, and it also checks the next import's start. TestRefusalOfFormatFiveCountsForAnAssumedStart keeps the old flags. |
| TestPageEncodingMatchesGoldenBytes (36412ba) | As strict | It only adds version 6 with the same body. |
| TestStopOutsideALargeZoneIsApprovedWithManyShards (197172a) | Stricter for --wait; no longer covers --wait --reserve 0 | Same 64 nodes, 32 shards and epoch. It requires 5 of 5 checks instead of 1, but commits the reservation itself. The wait with --reserve 0 can still be endless, which `TestUnreservedStopOutsideALargeZoneIsApprovedWithManyShards` shows. The command was confirmed on 40 real nodes. |
| runWithStatus (197172a) | As strict | It returns the same status, and also accepts the maintenance path. |
| `TestPartThatStopsBeforeADelayedCompletionKeepsItsStart` (8f3fd41) | Changed contract (read, not run) | The expected failure asked for the stopped part's start. `TestPartsAreRefusedAfterARunStartsBeforeADelayedCompletion` asserts a refusal of every part, which also overwrites nothing, and the starts of two later imports. |
| `TestPartThatStartsBetweenTheLastResultAndItsCompletionIsRefused` (8f3fd41) | As strict on values (read, not run) | It adds a refusal and a pass with `--reimport`, and keeps both passes without a flag. |
| `TestReportNamesTheNodeWhoseStreamsAreBlocked` (dfcd681) | Same assertion for both directions; **weaker** on the fault (read, not run) | It blocks handshakes instead of large messages. A link that passes only handshakes is [no longer reported](bug-slow-link-counts-as-blocked-tcp.md). |
| TestPartsAreRefusedAfterARunStartsBeforeADelayedCompletion (8f3fd41, cc9a091; replaces TestPartThatStopsBeforeADelayedCompletionKeepsItsStart) | As strict for lost writes; requires a refusal instead of a shared start, by design | The old test was an expected failure. The new one keeps its schedule, adds abandoned and refused runs and a state transfer, asserts the import ID for both parts, and checks the starts of two later imports. It models only the system shard, and no late run of another file. Real nodes agree: 5 scenarios after a refusal pass. |
| TestPartThatStartsBetweenTheLastResultAndItsCompletionIsRefused (8f3fd41) | As strict for values; weaker for recovery, by design | The late part's refusal is unchanged, a second refusal is added, and values are checked in 3 imports instead of 2. The first of them now needs --reimport, which docs/backup.md says. |
| TestPartWhoseRunWasEvictedEndsItsImport (8f3fd41) | Stricter | The same commands and comparison. The expected failure became an assertion, and the test also verifies the eviction and a state transfer. |
| TestReportNamesTheNodeWhoseStreamsAreBlocked (dfcd681) | Stricter for direction; weaker for the fault | The assertion is the same, now for both directions. Its old fault (large messages are dropped) must now NOT be reported, by TestSlowTransfersDoNotCountAsBlockedStreams. On real nodes, cc7fc4f reports a path that drops packets above 8,950 bytes, and cf50990 does not. [Padding the probe](bug-large-packets-dropped.md) fixed that. |
| TestReadHedgesAroundSeveralSlowDownloads | Weaker by design: an expected failure again, after an undone fix (steps 3 and 6) | Same 4 cases, timeouts and check. Each must show the violation, and all 4 do. README.md lists it. cc7fc4f has no such test. |
| Its 4 cases in sdk/js/test/shared-link.test.ts | The same | `slowCount > readCount` selects only those 4. The assertion remains, and the case of 8 concurrent reads stays an ordinary test. |
| TestOwnRemovalIsConfirmedAfterTheRemainingAdminNodeStops | As strict, slightly stricter | With stopsDuringRequest=false, the order of Close, the timeout of 20 s and the required nil error are unchanged. It also requires that the removal was sent. Passes. |
| TestRelocationAfterAnOutageCompletesWhileRotationIsStalled | As strict | Only extracted into a helper, with the same empty request and assertions. Passes, as does the variant with a cutoff. |
| TestLatePartOfAnotherFileDoesNotBlockTheNextImport | Stricter | Same commands. The expected failure became a required StatusApplied. The added run is only allocated unless hasAbortedRun. Passes. |

# Review of the tests of named imports, writes without an ID and command kinds

The reviewer wrote none of those changes. A verdict that names no run comes from reading the change. Of the deleted tests of parts, the reviewer read the names, and the bodies of those below.

| Test | Verdict | Evidence |
|---|---|---|
| `TestImportRunRejectsDelayedCommands` and `TestLaterWritesWinOverImportsUnderFaults` lost their suspensions and fences | **Loosened** | The rule still applied: [a failed import hid keys from the next](named-imports.md#fences-stay). The simulator has its old schedule again, and `TestSuspendedImportRunRejectsDelayedCommands` fails if a swap's fence is not checked. |
| The tests of inferred parts, `prepare`, `--reimport`, `--earlier-input` and evictions | Their mechanism is gone | `named_import_test.go` has the stopped, truncated, late, rejected and restored parts, each with the values at the end and mostly with the next import. |
| `TestAbandonedImportRunsAreBounded`, `TestRestoreSuspendsImportRunsAndEndsThemIfItChangesAKey`, `TestResetEndsTheImportsWhoseTombstonesItLoses` | As strict | Each step requires one exact status. The eviction became a quota test that uses every run afterwards. |
| `TestImportFailsIfAShardHasLostItsRun` | Stricter | A lost record fails without a restore too, for a plain import, a checkpoint and a part. |
| `TestNewImportTakesNoStartFromAFailedOne` | As strict | Its unreadable inputs are in `TestFailedImportThatCannotBeResumedLeavesNoRun`, and its restore in `TestEveryPartIsRefusedAfterARestoreThatChangesOneShard`. |
| `TestLaterWritesWinOverNamedImports` and its variant with resets | New | The bound on the faults' duration is that of the other races. Both require the exact result of the finish. |
| The seven tests of time slots, and the resolutions of derived IDs | Changed contract, with a gap | No new ID is returned, but those of c3d337a can still be resolved, and [one got `failed`](writes-without-an-id.md). `TestIDFromBeforeTheUpgradeResolvesAsFailedOnlyIfNoCopyIsEverSaved` has the two deleted schedules again. |
| `TestUnverifiedClockDecidesNoWriteWithoutAnID` | As strict | It fails if the ID comes from the raw clock, and if an unverified node does not refuse. Node 1's refusal became a saved write whose copies must change nothing. |
| `TestRequestWithACollidingDerivedIDGetsNoEarlierResult`, `TestBackendErrorsKeepTheirOutcomeAndLoseTheirText` | Changed contract | Each case requires one exact outcome, and now the absence of a `write_id`. |
| `TestIdenticalRequestReplacesTheCopiesAtTheSameVersion`, `TestFullShardRefusesNewWritesAndStillAnswersRetries`, the case of format 4 for a kept key | As strict for current commands | The removed steps used flags that no current command has. |
| `TestStoredValuesOfEarlierFormatsKeepTheirMeaning` | As strict | `TestGoldenCommandsAndHeadersKeepTheirMeaning` has the same checks of each field and of a zero value, and also counts the decoded values. |
| Script `import_part_overwrites_write` | As strict | It adds only `import start`, `--id` and a required `import finish`. |
| Script `resolve_refused_in_full_shard` | Stricter | It fills the shard, and requires `failed` from every node. |
| Script `saved_write_fails_after_restore` | As strict | Only its overall timeout differs, because the restore waits for the ID's lead. |
| Script `upgrade_after_kill` | New; one check cannot fail | Its old part is refused for the missing `--id`, before any node sees it. With real nodes, checkpoints of three releases were refused too. |

# Review of the tests of fan-outs, first keys and recorded cutoffs

The reviewer wrote none of these changes, compared each diff, and ran the replacements and the adapted scripts, except the lease test. All passed. No fix was disabled for this review.

| Test | Verdict | Evidence |
|---|---|---|
| `checkRelocationWithStalledRotation` (ac34007) | As strict | It only waits for a running leader before it asks one. |
| `lease_test.go` (ac34007) | As strict (read, not run) | The factor of the event limit is 1 below 8,192 nodes. |
| `revocation_test.go`, `access_proof_test.go` (ac34007) | As strict | One source became two, and the loops cover both. |
| `TestServeRefusesPlainHTTPOutsideLoopback` | **Weaker**, by design | The old expected failure still holds behind a proxy or with `allow_plaintext_tokens`. No test shows that now, and README.md lists it as a limit. |
| The three deleted tests of refused keys (ed46fae) | The rule no longer applies | Such a key is accepted, and replaced before the join. `TestAdditionNeverRestoresRetiredKey` asserts those steps, and `TestRemovedNodeReturnsWithoutItsKeyFromBeforeTheOffboarding` the new key. Until the node has run, the old key is [accepted from its address](first-keys.md#what-remains). |
| End of `TestAdditionNeverRestoresRetiredKey` | As strict, for the new rule | It has three states of the keys instead of two of the steps. |
| `TestOffboardingFailsWhileANodeThatWasAddedDuringItHasItsOldKey` | Changed contract | The node now starts after the exit code 2, since an earlier start ends the old key. The check of the key also covers the roster. |
| `TestNodeThatIsReplaced{After,During}TheKeyReplacementKeepsNoOldKey` | Stricter on the key; **weaker** on the cutoff, by design | Same schedules. The old exit code 2 forced another cutoff after such a replacement. Now a key may be replaced after the cutoff, which matters only against someone who receives at that address. |
| `TestSpareNodeUsesNoKeyFromBeforeTheOffboarding` | Stricter | Same schedule, and the expected failure became an assertion. |
| `TestGroupOfOneRecoversOnlyWithTheWholeRoster`, and the deleted `TestGrownClusterServesAfterARestartWhileAddedNodesAreUnstarted` | The wait remains, but only after an upgrade that the changelog rules out | The first asserts the wait and its end. The second's case of three active nodes has no test. |
| `first_node_test.go` | As strict | Only the way to grow changed. |
| Operator seeds | As strict | A cluster of one cannot do what they do. Two nodes are drawn as often as before. |
| The tests that moved to `internal/server/safety` | As strict | All eight names are kept. The two of the down limit have the same numbers, with the new type. |
| The clock tests that use `requireExposedUntilMoved` | Stricter for the verdict; the advisory age is no longer checked | Same clock schedules. They now damage the old copies, and read every value. Their first assertion holds in any frozen layout, so the strength lies in the second. |
| `TestRelocationAfterAClockStepMovesValuesWhoseTimeHasPassed`, `TestRelocationContinuesAfterAClockCorrection`, `requireRelayout`, `startFastClockFixture` | As strict | They use the real request. The dropped assertions were about deleted fields. |
| `outage_relocation_test.go` | As strict, except for one rule that no longer applies | Checks of the values replace those of epochs. A repeated request now moves the data again, as the changelog says. |
| `TestExposureNeverCertifiesATypedTime`, `TestRecordedCutoffSurvivesAnOutageAndLaterCutoffs`, and the steps that use the printed cutoff | As strict | They keep the exit codes 2 and 0 around the move. |
| The deleted tests of the cluster time's lead and of uncertain shards | The rule no longer applies | No verdict compares a typed time. |
| Integration `TestPrefixDoesNotCancelTheRelocationOfAllData` | Stricter | It checks the outcome instead of a setting, and its twin in the simulator checks the copies. |
| `TestEveryRequestCorrectsFutureCutoffs`, and the test of the survey | The rule no longer applies to drains and joins | Nothing waits for `RotateBefore`. A relocation without a rotation still waits for its cutoff's time, and `relocation start --wait` then exits with 2. |
| `TestNothingIsLoggedAboveDebugLevel` | Stricter | It allows no such call instead of one, and fails if it finds no file. |
| Adapted `offboard_skips_last_step.py` | As strict | It makes the original's comparison of times itself, and also certifies the printed cutoff. |
| Adapted `all_addresses_changed.py` | As strict | Only the setting changed, to the documented one. |
| Adapted `kb4_first_node_serves_alone.py` | Lacks the original's trigger | Three first nodes never had the bug. The variant `_after_upgrade` has the original's schedule and check, so the pair is as strict. |
| `offboarding_across_upgrade.py` | New, and can fail | It requires exit code 2 while paused, and compares all 200 placements. Run with c3d337a. |

# Review of the tests of relays, slow disks and the upgrade of write IDs

The reviewer wrote none of these changes, and compared each diff. Rows without "read" were also run, and passed.

| Test | Verdict | Evidence |
|---|---|---|
| `TestShardWithALargeStateBecomesHot`, now `TestHotShardWithAFullState` | Stricter | It has the same cluster, block and gates, 330,000 results instead of 140,000, and checked answers. Only A3 of the new attack `moving-page` is an expected failure. |
| `TestHotShardWithWritesUsesFewReplicas`, deleted | Was **weaker**; repaired | Its substitute `TestHeavilyWrittenHotShardMissesNoRead` ignored the first 2 s, and lets clients retry. That test now counts every read, and `TestHotShardWithWritesFailsNoRead` has the old schedule and bounds, except the count of replicas. |
| `TestHotShardIsReadFromCachedRanges` | As strict | It has the same load, and the same bound on the counter of the new design. |
| `TestBusyCoordinatorIsItsOwnRelay` | As strict | `RelayedReads` is easier to reach than `ReplicaReads`, but the bound on peer requests is unchanged. |
| `TestRelayedReadNeverJoinsSentRequest` | Stricter | It has four routes instead of two. The counter of ranges replaces the check of the reply's type. |
| `requireClientsRefused` | Was **weaker**; repaired | No relay that it asks has a cached range, while the old one had become a replica. `TestCachedRangeFollowsARestore` now covers that. |
| `TestNonVotingReplicaWithALostWriteGetsASnapshot` | Was **weaker**, and hid a bug | Reads no longer use what it checks. A relay [returned the lost value](hot-shard-relays.md#safety), which `TestCachedRangeHasNoValueOfALostWrite` now covers. |
| `TestRelayRegionsPartitionTheRing`, deleted | The rule no longer applies (read) | Its function is gone. |
| `TestConditionalWriteRejectsLookupInReplacedPage` | As strict | It still fails if the state machine ignores the page's seed. |
| `TestRelocationAfterAnOutageNeverNeedsARotation`, `TestCachedRangeFollowsEveryChange/rotation` | As strict | Only the set-up changed. The second still requires a query from a cached range. |
| Integration `TestLostShardIsRestoredAlone` | As strict (read) | It has two more refusals. The expected text shrank from "reset a shard" to "reset". |
| `TestRequestsOfThePreviousRelease` | Stricter (read) | It only gains three cases. |
| `TestLaterWritesWinOverImportsUnderFaults` | As strict | It differs from c3d337a's only in names. `TestLaterWritesWinOverNamedImports` covers the finish. |
| `TestClientIDNamesNoResultOfARequestWithoutID`, deleted | Changed contract | It required `failed` for an ID whose copy was saved. As in c3d337a, a client that may write a key can again make an identical request without an ID get 428, by resolving its computed ID. |
| `TestFullShardResolvesOldIDsWithoutGrowing` | As strict | A node sets `IsIDOld` from the same 3 minutes. The refused case has the flag too, so it still tests the floor's limit. |

# Review of the tests of partitions, refills, large clusters and the hot shard's blocked set

The reviewer wrote none of these changes. Each verdict comes from comparing the diff, unless it names a run.

| Test | Verdict | Evidence |
|---|---|---|
| The simulated operator's step "open shard" (fab1d5b) | Was **weaker**, and hid a bug; reverted | Its timeout grew by a value that the product reports. No writer was ahead: [a node's slow clock](bug-slow-clock-records-lead.md) had recorded that lead, which a scripted run confirms. |
| The redraw in `TestHotShardWithAFullState` (0285f84) | Was **weaker** with `-hot.nodes`; repaired | The workload changed after a failure. That is sound for groups of 5, which promise no majority against a tenth. Default groups now keep the first draw. The failed run also missed one read of the hot shard while two others were down. That is within the gate of A10, but untraced, and this test no longer meets it. |
| `TestMonitoredClusterKeepsToItsBudget` | Stricter up to 2,048 nodes; was **weaker** above, and repaired | The recovery's peak budget exceeded the earlier 20 from 2,077 nodes on. It now stops growing at 2,048. The means were raised from 2.6 and 2.4 to 2.8 and 3.6 after a first tightening, against 18 and 5 before. |
| `TestBackupFillsOnlyWhatALaggingSurvivorCannotRead` | As strict | A value whose holders have all crashed is correctly listed as lost. The set-up now ensures the premise, and no assertion changed. |
| The expected failures of the delayed scan and of a blocked key's window | Stricter | The greater step and 40 samples instead of 6 make each bug harder to miss. |
| `FuzzHandleMessage` | As strict | The count of kinds is still exact, and rose with the new messages. A `WaitNotice` that occurs stays among the samples. |
| `TestCommitOfOlderCopySequencesKeepsNewerOnes`, deleted | Its mechanism is gone | The new unit test requires an exact list, and the simulator checks each command that lists a copy. |
| `TestEveryValueHasACopyOutsideALargeZone` | As strict | The test's own freeze had kept a group that cannot commit. Every assertion is unchanged. |
| `TestRestartWithCurrentDiskReadsNoPage`, `TestReportUsesTheLastComparisonIfAShardDoesNotAnswer` | As strict; the first is stricter | They count the renamed request, and the first also allows no inventory. |
| `TestNodesJoinInBatchesAndOnlyWithPeerTCP` | As strict on the outcome | It has the three cases, with real nodes' logic instead of a fake backend. The error of a blocked node is no longer checked. |
| The tests of the step barrier, of joins that relocate data, and of first joins | As strict | They have the same numbers. The batch has a first join beside repeated ones, and requires exactly that one. |
| `TestChangingRosterIsSavedRarelyAndOnceItIsStable` | Changed contract | It requires exactly one rewrite instead of two, and the same rewrite after the last change. |
| The two tests of clock jumps that used 16 MiB | As strict | 3/8 of 16 MiB over 96 bytes was 65,536 results, as now. |
| `TestGrownClusterIsComparedWithNewCluster` | Changed contract | The limit of results doubled, and so did the rate. It requires the same four warnings. |
| `TestMemoryBudgetsFitInTheMemoryLimit` | As strict | It now takes the product's size of a result, and `TestResultTakesAtMost32Bytes` measures the heap. |
| `TestJobMergesSmallPagesUpToHalfAPageOrABusyOne` | As strict | The sizes still add up to exactly half a page. |
| `TestPageEncodingMatchesGoldenBytes` | As strict | The old bytes are unchanged, and are now decoded for each earlier format. The new ones also cover a reference. |
| `TestHeavilyWrittenHotShardMissesNoRead`, `TestCachedRangeFollowsEveryChange` | Stricter | They count every read, and have one more case. The helper has the same check. |
| `TestRelocationIsCompleteOnlyAfterTheRotation` | Stricter | Only the case that required a false success changed. |
| `TestPeriodicRelocationCoversAllDataWithinAPeriodAfterAClockStep` | As strict | The extracted set-up and check are the same. |

# Review of the tests of the clients' throttle

The reviewer wrote none of these tests, but later changed the throttle.

| Test | Verdict | Evidence |
|---|---|---|
| `TestReadWaitsForTheRetryAfterOfAnOverloadedCluster`, and its JavaScript equivalent | Changed contract | One node's header now delays a read by 400 ms. The new tests require the exact time of each wait, and the whole `Retry-After` after the second node. |
| JavaScript's "refusals of an overloaded cluster without a request ID delay retries and halve their budget" | Was **weaker**; repaired | With the limit of the budget deleted, Go's client and model tests and JavaScript's read and throttle tests passed. Each language now has a test that fails. The new refusals still lack the ID. |
| The limits of `overload-2x` and `overload-10x` | Stricter | Only the attempts and the share of misses changed, and both fell. |

# Review of the test of an unrelated removal

The reviewer did not write this change.

| Test | Verdict | Evidence |
|---|---|---|
| `TestRemovalIgnoresALostValueThatTheNodeNeverHeld` (d7c731c) | As strict | The seed and both assertions are unchanged. The earlier version fails at the second removal, with the refusal that `TestRemovalNeedsEveryShardToHaveLeft` requires for an outdated count. The new wait has a timeout, and keeps such a count from causing the expected failure. Without the new write, the second removal is refused too, so the lost value is the cause. |

# Review of the tests that the connection policy and the probes changed

The reviewer wrote none of these changes, and compared each diff.

| Test | Verdict |
|---|---|
| The mock servers of `stop_commands_test.go` and `admin_nodes_test.go` | As strict. They return each route's own document, and no assertion changed. |
| `checkClusterFixture` | As strict. The fixture's public URLs are dead, so `--endpoints` names a running node. Every other cause of exit code 1 or 2 still fails the test. |

# Review of the tests that changed after 6a75525

The reviewer wrote none of these changes, and read the diff of every existing test, of the harness's gates, and of each later edit of a new test. No existing scenario changed.
A verdict that names no run comes from reading. An asterisk marks a change that its author had not reported.

## Weaker

| Test | What was lost | Repair |
|---|---|---|
| The oracle past the bound accepts a missing lease as a shard's cause | With a planted bug that lets no node hold a lease, 10 of 10 seeds passed. | It is a cause only while the system shard is unavailable. All 10 then fail, and 2,000 seeds pass without the bug. |
| JavaScript's "a lasting outage throttles first attempts" | The limit rose from 10 to 40 attempts, and the new workload has no pause, so it leaves out the first burst. The old workload makes 106. | The old test is back, as an expected failure of [a regression](bug-browsers-fill-shared-link.md) that was accepted for the reads after an outage. `fetch` cannot tell the two cases apart. |
| `TestLargeGroupElectsALeaderOnSlowDisksAfterAPowerLoss` freezes the layout | It no longer wrote to a rotating group. The old form passes, but by the timing of its one write: over half of the writes of the next 40 s fail, as at 6a75525. | The frozen form stays. The old schedule with 40 writes is an expected failure, and [the known issue](bug-rotation-exceeds-write-timeout.md) now starts at 700 ms. |
| `TestReadAcrossSitesTakesOneRoundTrip` divides by each group's own nearest majority | Groups with distant majorities would pass. | The fixed limits are back for the three cases without a block, and pass. With a block, a live majority is farther away, so only the ratio applies. |
| `TestZonesOfOneDataCenterAddNoReadRequests`* | Its round trip fell from 2 to 1 ms. | Restored, and passes. |
| The model's `cold` cases* | Their handshakes no longer count the connections that lose a race, and nothing limited those. | They have limits on dials. `cold-near` keeps its old 1.3, and `cold` has 1.4 instead of 1.35. |

## Changed design

| Test | Change | Where it is explained |
|---|---|---|
| `TestFreshValuesSettleInBatchesAndLeaveNoGarbage` | 7 syncs a write instead of 5, each with one fsync instead of two. The limit at the higher rate is unchanged. | [Write cost](write-cost.md) |
| `TestDamageAfterAPowerLossIsRepairedOrRefused` | A flipped bit in the doublewrite file now stops the node, unless the log has the batch. No case may lose it silently. The deleted test of the last batch is among its cases. | [One fsync](one-sync-a-commit.md#cost) |
| Attempts of refused reads and of a lost shard's reads, and JavaScript's times after errors | Up to 3 more attempts a read. The counts are still exact. | [Retries for each shard](bug-lost-shard-spends-retries.md) |
| JavaScript's test of `Retry-After` | Three attempts follow it instead of one, as in Go at 6a75525 (run). None is within it. | One policy for both clients |
| `cold-browser`* | 2.35 handshakes a read, where the shared `cold` allowed 1.35. | [The spare connection](connection-race.md#browsers) |
| `TestBarriersAcrossSitesAreShared`* | Sites 60 ms apart may cost 3.2 requests a read, instead of 1.05 times one site's. It measures 2.93 against 1.91. | [Distance](distance.md) |
| `TestTwoSilentRelaysTakeAThirdOfTheReadTimeout`, `TestFirstContactAddsTwoDatagrams` | Exactly 4 relays instead of 3, within the same time, and no empty confirmation. | [Datagrams](datagrams.md) |
| `TestResetKeepsTheStateOfAGroupBeforeARotationAmongLostNodes`, `TestLostShardIsRestoredAlone` | A silent non-member must now be named, and then waived. Both require that refusal. | [Resets](bug-reset-after-rotation-among-lost-nodes.md) |
| The tests of link probes and of `matchSingleRead` | Deleted with their mechanisms. The limits on duplicates and the 2 s remain. | [Transfers](client-transfers.md), [overhead](request-overhead.md) |

## As strict, or stricter

| Test | Evidence |
|---|---|
| The tests of leases and of a nearly full node that waive nodes | Their resets had waived every node before, because `RequiresAllSurvivors` was false. All other resets now waive none. |
| The fast probing attacker uses one coordinator | Only the expected failure and the measurement use such short trials, and the attacker became stronger. |
| `TestDistantMemberIsActive` | Both cases fail if the wait ignores the distance (run). |
| Seeds draw zones and distances* | The only fixed seed, of `TestSeedWithoutObjectsCoversARelocation`, still fails without its fix (run). |
| `TestRetryAfterIsHonoured`* | The script now answers further attempts. The client made them at 6a75525 too (run). |
| `TestFirstReadAfterALastingOutageHedgesAroundBlockedNodes` | Its old form remains an expected failure, under a new name. |
| `updateCatalog` avoids an attacked node, and the set-ups of the urgent relocation, the read window, the predecessor's state, the source's digest, the logs of earlier formats and `ok-to-stop` | Each establishes its test's premise, and no assertion changed. |
| Golden files, odds of zones, blocked streams on a distant link, `network-phones`, syncs of one batch, `FuzzServeConnection` | They compare the same values, or more. |
| The harness's gates | No limit changed. Only clients inside an isolated zone, which is a new fault, are counted separately. |
| The contract checks of the JavaScript example | They register a key through the example's new functions, and gain one check. |

## Reproduction scripts

Each of 100 scripts, or its adapted copy, ran once at 9634a06 on a busy machine. None showed a new bug. `scrapes_sustain_outage` was not run.

| Script | Result |
|---|---|
| `frozen_clocks_keep_lease_after_reset`, `kb14_kb16_minority_or_restart_stops_shards`, and KB29, KB43 and KB47 of `known_access_bugs`, which ran separately | Known issues, as at c3d337a |
| `kb6_late_reference_lists_missing_copy` | Exit code 2: it waits for a value in Pebble's log, which a commit no longer syncs. A copy that also searches the doublewrite files exits with 0 in 4 of 4 runs, and shows the bug at 17a5f10 in 4 of 6. A second reviewer made that change again, in both searches, with 0 in 4 of 4 runs at 89f5c53d. With the first search changed, it showed the bug at 17a5f10 in 1 of 3. |
| `nginx_gzip_weak_etag` | Exit code 2 without `JS_CLIENT`, and 0 with it |
| Adapted `outdated_roster_renews_lease_after_reset` | Changed contract: it only adds the waiver of the node that is cut off. |

# Review of the tests that changed after bbe4acc0

The reviewer wrote none of these changes, and read the diff of every existing test, scenario and gate, and the assertions that later commits removed from new tests.
A verdict that names no run comes from reading. An asterisk marks a change that its author had not reported.

## Weaker

| Test | What was lost | Repair |
|---|---|---|
| `TestDiskUseLevelsOff` retains values for 10 s | Its baseline grew 2.7 times, and it passed with a queue that never releases a value, whose growth is 21%. | It runs with and without retained values, and limits the bytes too. That bug now fails it. Neither form, nor the old one, notices a missing watermark sweep. |
| `TestWriteCost` allows 50 datagrams instead of 47.5 | The segments take 3.8, and other messages could have used that slack. | All others keep the limit of 47.5, and measure 44.9. The run ends before 1.2 datagrams of deletions, which the retention defers. |
| `FuzzHandleDatagram` allows a larger reply while an offer is due | Any reply could be larger, and no seed was ever returned. | Only a reply with an offer may be. New seeds fail with one more byte, or without the interval. |
| The delivery of a burst counts calls instead of attempts (8f5501cb) | A9 and `overload-sent` passed if throttled clients withheld the load, although no promise may depend on that. | Both counts must reach 95%. A run with throttled clients is inconclusive again, and prints its figures. The [earlier runs](overload-generator.md#runs) were not judged again. |
| `TestBlockOnSlowMachinesCausesNoRetryStorm`* allows 1.8 times the packets | Its first form allowed 1.65. | Restored. It measures 1.50. |
| `TestSlowAnswersAndRefusalsOnAllNodesSignalAClusterOverload` has batches of 350 ms instead of 100 | Nothing tested the old workload. It still has refusals: 19% of the reads, against 41% before. | A second test runs it, and requires 75% answers and no signal. |
| `TestFloodOfWatchesStaysAtItsNodes`*, `TestFollowersUnderAttack`* | Half of the nodes, the delays after the reconnection, and the popular writes | Restored, and both pass. |
| The clients' tests of a watch past five blocked nodes* | Nodes that accept the stream and stay silent | Restored in Go and JavaScript. The deadline stays 0.1 and 0.2 s later than at first, which is within W3. |
| `flood-watches.yaml`* sweeps 2,000 keys instead of 100,000 | It changed after A8 had failed. The old test was wrong: its sweep runs only during the attack, and alone gives an A8 of 1.31. But the other floods' sweeps add 5% to the reads, and the new one added 0.7%. | A second reviewer set 15,000 keys, which add 5%, and it passes with 1.18. The first checked that size. A1 covers only that sample of the cold keys. |
| `TestRequestWhoseDerivedIDIsTakenIsDecidedUnderAnother`* sets its first request's fingerprint | It flipped a bit of the second one, so it passed with fingerprints that have no random bits. | It takes the fingerprint of another real request, and fails with that bug. |
| The hedging model keeps the nodes' former read limit | With the new target, `flood` and `phones` of `TestAttackOnABusyNetworkCausesNoHedgeStorm` miss [65 and 38%](clients-in-a-congestion.md#what-failed), and its guard allows 40%. So that guard now covers only the clients. | **None.** The model's queues are too short for the new target. The nodes' collapse is an expected failure in the simulator, with a known issue, and no test limits its extent. |

## Changed design

| Test | Change | Remark |
|---|---|---|
| `TestSlowRaceHasWiderRoundsUnlessAllPeersQueue`, `TestUnconfirmedReadLimitIsBriefAndRare`, `TestReadLimitsAllowMoreLatencyOnlyInAnOverloadedCluster`, and the old reads of `TestReadLimitOutlastsTheCongestion` | Deleted with [their mechanisms](retry-storm.md) | `TestTwoSilentRelaysTakeAThirdOfTheReadTimeout` requires exactly 3 attempts in the same time. The tests of blocked keys are unchanged. |
| `TestClusterIsOverloadedOnlyWhileMostNodesRefuseMostReads`, `TestReadLimitGrowsWithTheAnswerRateAndTheDistance` | They follow the new target latency. | The counts are still exact. |
| `TestBlockOnSlowMachinesCausesNoRetryStorm` | It runs 64 simulated nodes instead of the hedging model. | One case must now pass. |
| `TestDeclinedHedgeDelaysLaterHedgesAndCostsNoRetry`, its JavaScript twin, and the traces | [Fewer attempts in a congestion](clients-in-a-congestion.md) | Each attempt's time is exact. No limit of the model's matrix changed. The trace of 635b69d5 kept its times and counts, and only its nodes differ. |
| The seeds' check that a node refuses a flipped bit | It exempts the batches of retained values. | The node must then start, and the run's other checks apply. The queue's bounds are not exempt. |
| The fixture and a third of the seeds skip the retention of values | They delete as early as before. | The other seeds and `feed_test.go` have the product's setting. `TestFeedKeepsSupersededValuesForExactlyItsRetention` fails if the queue never releases (run). |
| `TestFreshValuesSettleInBatchesAndLeaveNoGarbage`, and the seeds' search for an object | They count segments apart. | The status gives their exact number. |
| `followers.yaml`* and `followers-reconnecting.yaml`* | They last 60 s instead of 120, since before their first recorded run. | Their rates and gates are unchanged, but a shard may not rotate during the attack. |
| `TestMaintenanceBytes`* | It scales references to the larger cluster's IDs. | The limits are unchanged. |
| The tests of the write ID's header, of provisional tokens, and of encodings | They follow the parameter, the field and format 7. | Each case still requires one exact outcome. The bytes of released formats are unchanged. |

## As strict, or stricter

| Test | Evidence |
|---|---|
| The harness's connections for each app, and those of the simulator's apps | A dial now always opens a real connection, so the nodes get more handshakes. Three tests replace two, and keep the abandoned exchange. |
| `final_read`* of 50 s instead of 30 in `full-scale.yaml`, and its order | It is no promise's deadline. The same keys are read, an unknown write's key still after its resolution, and a timeout is still reported. |
| The hedging model keeps a connection for 4 s, and races none to a known node* | Both follow the Go client, and no limit changed. `refusing-45` keeps its seed, but misses up to 7 reads on 4 of 12 seeds, against up to 30 on 8 before (run). No promise covers that case. |
| `TestUnreachablePeerHasBoundedQueueAndLeavesNoTimer`, `FuzzHandleMessage`, the cluster fixtures | Fewer hellos, more kinds, and a check of the feed |
| `TestRunningStoreNoticesModifiedFiles` | The sync establishes its premise, and no assertion changed. |
| Four expected failures that became tests: a slow zone probe, probing by loss, the return of a zone, and a distant reader | The same schedules, seeds and limits, or more |
| The checkers of W1 to W3, which the second reviewer ran | With bugs planted in the nodes, the harness reported a changed value (W1), an omitted change (W2) and reads delayed by 1.1 s (W3: 72%, against 96% in the same faults without the bug). The simulator's tests failed for 10 of 11 such bugs. The other ignored a position's generation, which only `TestCompleteListHasEveryFollowedChange` notices. |
| Disk use with the default retention, which a third reviewer ran | On 9 real nodes, it grew linearly under overwrites, and with a retention of 30 s it levelled off at 102 to 123 MiB. No test covers the default. |
| `stallWatch` starts one event that exceeds the buffers, instead of waiting 200 ms for them to fill | No assertion changed. `TestSlowFollowerGetsTheNewestStatesBeforeAProof` fails if a proof overtakes a change, and the tests pass 10 of 10 runs. |
| `TestBatchWaitsForTheCopiesOfManyLostDrainingNodes` | Its old approval was [a bug](bug-batch-stops-last-copies.md), and a new test requires the refusal. One lost node still passes only if the counts are skipped, and 30 are refused only for their share. |
| `TestHotShardWithAFullState`* | One seed at 4,096 nodes is an expected failure, with a known issue. No limit changed. |

# Review of the tests that changed after 46657d86

This covers every changed test and scenario up to d0c69188, and its author wrote none of those changes. A verdict that names no run comes from reading. **No test became weaker.**

| Test | Verdict | Evidence |
|---|---|---|
| `TestStreamOfAnotherClientPassesAFloodOfStreams` uses sockets instead of the queue | Stricter | It was an expected failure. Without the turns it fails with both servers (run). |
| `TestCreateOnlyTokenCannotReviveADeletedKey` | Stricter | It was an expected failure. It now spans a restore, a restart and the revocation. |
| `TestFeedFromBeforeTheCutoffSurvivesABlockOfItsKnownHolders` | Stricter | It was an expected failure. It has the same block, one more write, and requires changes. |
| `TestUndoAcrossGapKeepsUnseenChanges` starts 1 s before the archive instead of an hour | Stricter | It needs the initial gap there too, and has one more key. |
| `TestWatchCommandPrintsLinesAndErrors` passes a timeout of 2 s instead of 1 | As strict | That timeout is an input that must expire. The message must now name the URL. |
| `TestTokenCannotExceedItsIssuer` uses a literal prefix | As strict | The former input gets the separator, and so equals the issuer's prefix. A new test requires that. |
| `TestTokenRecordHasEveryField` exempts `HasLimitedCreator` | Changed design | The field only withholds a new token's first burst, so a successor does not need it. |
| `TestLaterRelayoutsDoNotStarveAnOffboarding` no longer expects the feed's exception | Changed design | The feed now moves. |
| The simulator's front end drops SYNs without a permit | Changed design | It calls the product's shedder, and no limit or seed changed. It has no accept queue, so it omits the 503s at the onset. |
| `TestOneCommandOnEachMachineGivesTheVerdict` has three generators | As strict | Two other tests keep a single one. |
| `final_read` of 60 s instead of 50 in `full-scale.yaml` | As strict | It is no promise's deadline, and the same keys are read. |
| `t.Parallel` in the long simulations, the slots' tests, the links' test, a lock in `TestErrorsOfALostShardCloseNoConnection` | As strict, or stricter | No seed or limit changed. |

# Review of the adapted scripts, the zones' harness, and the tests that changed after d0c69188

This covers every changed test up to bf63e627, and its author wrote none of those changes. A verdict that names no run comes from reading, and from [the earlier runs](independent-check-14.md#adapted-copies).

| Adapted script | Verdict | Evidence |
|---|---|---|
| `outdated_roster_renews_lease_after_reset` | Changed contract, and **it no longer detects its bug** | It only adds the waiver, but exits with 0 also without the checks of the lease's roster version (one run). Probably the outdated node learns the new roster before it polls. |
| `kb4_first_node_serves_alone` with three first nodes | **Weaker: it cannot detect its bug** | It exits with 0 at 17a5f10 too (run), because one of three nodes is no majority. Only the other copy counts. |
| The same, grown under 17a5f10 and then upgraded | As strict | A single node can no longer grow. The old disk, the old file and the checks are unchanged. |
| `space_after_deletes` | Changed contract: **weaker for the default settings** | The limit is unchanged, but needs a retention of 10 s. No script shows that the space returns after the default hour. |
| `aborted_streamed_upload_is_stored` | Changed contract | Without `--size`, a refusal of the undeclared size satisfies it, which is the fix. With it, the upload is really interrupted. |
| `import_part_overwrites_write` | Changed contract | The second part still starts after the writes, and all 20 must survive. |
| `kb8_kb15_all_copies_in_one_zone` | Changed contract | A write during the cut may be refused, but each acknowledged one is checked. |
| `offboard_skips_last_step` | As strict | It certifies a cutoff that is no earlier than the original's, and fails if none is printed. |
| `kb6_late_reference_lists_missing_copy` | As strict | The doublewrite files are rolled back with the disk, so a match afterwards is a refilled copy. |
| `all_addresses_changed`, `saved_write_fails_after_restore`, `revoked_admin_token`, `replicas_diverge_permanently` | As strict | A documented setting, a longer timeout for the script, and write IDs. No check changed. |

**`TestOutdatedRosterGivesTheOldGroupNoLease` also passed without its fix** (run). Its node has a new disk, which a later change leaves out of polls, and it received no replies.
It now receives the other first node's reply. It fails without the checks of the roster version, and passes with them. The author of this review made that change, and a second reader found its assertions unchanged.

| Change of the harness for `zone-loss` | Verdict | Evidence |
|---|---|---|
| A dial across the cut waits without a socket | As strict | It keeps its deadline, and is repeated each second. The firewall dropped those SYNs before any node saw them. |
| An isolated zone has 5,120 sockets until 10 s after its return | **Weaker: it softens the return** | The dials that it prevents belong to clients that count toward no gate, so it hides no counted miss. But it limits the burst that can make the other zones miss. [The one run of 256 nodes without a miss](zone-loss.md#256-real-nodes) had this limit. |
| The delays have their own process | As strict | The delays and the check for dropped packets are the same. Only the harness's own lateness is gone. |
| The tables of attempts and misses leave out isolated readers | As strict | The gates already did. |

| Test | Verdict | Evidence |
|---|---|---|
| `TestZoneAtItsSocketLimitFailsFurtherDials`, `TestQueuedPacketsArriveInOrderAfterTheirDelay` | As strict | They follow the new interfaces with the same assertions. The latter calls `Serve` without starting a process. |
| `TestCreateOnlyTokenIsConfirmedByEveryShard` | Changed contract | It requires `unavailable` with a detail that says that the token is stored, instead of the shard's own error. |
| `TestRelayoutWaitsForABlockedSegmentAndMovesTheOthers` freezes the layout earlier | The same assertions, in a **narrower** schedule | No rotation happens any more while the segment is blocked. The earlier order also passes (run). The shorter deletion delay is stricter. |
| `TestShortageOfMemoryClosesOnlyTheHTTP2ConnectionsOfAFlood` | Stricter | The connection must close after 512 bytes, and without the pause. |
| `stopHoldersOfThreeCopies` | As strict | Both earlier tests keep their schedules. The parameter serves a new expected failure. |

## A test that needs processor time

`TestPipelinedAndFragmentedRequestsAreAnsweredInOrder` failed once with nine `overloaded` responses, in a run at idle priority beside timed scenarios. A listener refuses reads that have waited too long, by design.
Pausing the test for 1.1 s at a time reproduces it, and five runs without pauses pass. The test is unchanged.

## The clients' retry budget and the zones' sockets

| Test | Change | Reason |
|---|---|---|
| `TestRefusedReadsMakeFewAttemptsUntilTheClientHasBeenIdle`, and its JavaScript equivalent | The first read makes 15 attempts instead of 13. The later counts are unchanged. | [It has two more free attempts.](bug-retry-budget-starves-reads.md) |
| `TestBlockedReadWithoutRetryBudgetIsAnsweredByTheNodeThatDeclinedItsHedge` | Its client's last call had no answer. | Only such a client still has a single free retry, which the test is about. |
| `TestReadersBehindOneLinkRecoverFromItsQueue` | An expected failure, with the same cases and limit | [The slow period is gone.](bug-slow-period-misses-blocked-reads.md) |
| `TestReadBehindAQueueSendsOneRequest`, and three traces of slow periods | Deleted. One new trace has a hedge after slow answers and a timeout. | They asserted the removed rule. |
| `TestZoneAtItsSocketLimitFailsFurtherDials` | Deleted | [The limit is gone.](zone-loss.md#without-the-limit-on-sockets) |
