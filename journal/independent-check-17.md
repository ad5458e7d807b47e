# The checks of the changes for busy links, jobs, tokens and write IDs

Independent tests ran unchanged programs as separate processes, after each group of changes since e1b54227. [The index](README.md#finds-since-baf784b5) has a file for each find.
[The patch](independent-check-17.patch) adds their scripts to those of [the earlier checks](independent-check-16.md). Their paths were rewritten for it, and they have not run in that form.

| Part | Finds | Regressions | What passed |
|---|---|---|---|
| Imported tokens | 11 | 7 | 98 revocations under 19 faults, and a move of 40,003 tokens from baf784b5 |
| The same, after those fixes | 9 | 4 | 122 revocations under 20 faults, and 60 races with final imports |
| Jobs and undos | 7 | 1 or more | 97 kills of commands, and the audit's 11 scripts on archives |
| Write IDs and recoveries | 4 | 4, in whole or in part | 101,859 observations under faults, and 13,671 hedged attempts |
| Jobs and write IDs, after those fixes | 3 | 2 | 150 conflicts, resolutions and late copies, also beside baf784b5 |
| Windows, forwarding, offloads, ranges and barriers | 3 | 3 | 458,000 observations in four recorded runs, one of them an upgrade from baf784b5 with its finalization |
| Clients and the listener | 3 | 3 | Floods of 10 to 45% of 64 nodes, and 105,000 irregular connections |

No recorded history had a lost write or a stale read. Both of the last two checks found their bugs with longer round trips, which no scenario of the changes had.
The redesigns of jobs and of imported tokens did not shrink their code, and each again needed two rounds of fixes.

**No independent test has seen** the last fixes of tokens and of jobs, [the delay of a route](bug-longer-route-stops-rotation.md), [the removal of the clients' slow period](bug-slow-period-misses-blocked-reads.md),
[the faster check of a node's health](bug-one-way-partition-raises-load.md) or [the longer wait of a status](bug-stall-reports-degraded-shard.md). The checks' own scripts pass with the first four, except those of the open bugs.

## Failures of CI

| Test | Cause |
|---|---|
| `TestRosterChangesAndResetsUnderFaults`, `TestLaterWritesWinOverNamedImportsAcrossResets` | After a waiver of the system shard, a reset shard stays closed for [5 minutes](write-id-horizon.md). That step's timeout is now longer by as much, and only then. |
| `TestFeedKeepsSupersededValuesForExactlyItsRetention` | It crashed the nodes before a relocation's deletions had ended, on 6 of 40 seeds at e1b54227 too. |
| `TestRollingRestartCostsNoTimeout` | [The budget for barriers](barrier-budget.md#the-rule) made reads wait too long on a fast network. |
| `TestNetworkFaultsBarelyRaise…/one_way_thirds` | [An older weakness](bug-one-way-partition-raises-load.md) |
| `TestLostShardIsRestoredAlone` | Probably [a stall of the machine](bug-stall-reports-degraded-shard.md) |
| `TestNodeThatIsReplaced…KeepsNoOldKey` | An offboarding now refuses an old key from its first step on, so they pass `--accept-old-keys`. |
| `TestRunWithALateGeneratorIsStoppedAndStillChecked` | Its pause of 2 s made 1 to 4 reads miss on an idle machine, and 12 misses fail the run. The pause is now 1.2 s. The failed run's misses were not recorded. |
| `TestReadAcrossSitesTakesOneRoundTrip` | Its blocked case failed on 2 of 42 seeds, for [too few attempts](bug-distant-read-has-few-attempts.md). **Its case without zones still exceeded the median's limit on 4 of 21 other seeds,** probably because such groups are not spread over the sites. |

## Changed tests

Each row is the verdict of someone who did not write the change, mostly from its diff. Of those that say "weaker", the assertions on a frozen cluster and on an aborted empty run are back, the forged records are revoked by ID again,
the traces of the slow period are gone, and `busy-network` now fails if a fifth of its attack's reads miss. **`TestLossDoesNotMultiplyPeerBytes` is still weaker for format 8,** and `slow-reads` covers only that format.

| Test | Verdict | Evidence |
|---|---|---|
| check_forged_records.patch | Changed contract, and narrower | The original fails at HEAD, and the adapted one passes. Forged records are now accepted, and must end with their importer. It revokes only a direct importer by ID, so it misses finds 1 and 9. It uses a new secret for "forged provisional", because a forged final record now keeps the original one valid after the real final import. |
| TestImportNeedsTheSuccessorsFirstToken, now TestRevocationOfAnImporterCoversItsImports | Changed contract | Covers only the revocation by ID. See finds 1 to 3. |
| TestImportRefusesARecordWithALocalAncestor (removed) | Changed contract | Replaced by the model and TestReviewTrustsAnImportedTokenOnlyWithItsImporter. The model's check by holder ignores importers (find 1), and requires no token to survive (finds 2 to 6). |
| TestImportRefusesALocalAncestorInTheRecordOfAProvisionalToken, now TestFinalRecordOfAProvisionalTokenGainsNoRoleAndNamesItsImporter | Changed contract | Checks the roles and the importer. |
| TestReviewListsAForgedChildOfAnImportedToken, now TestReviewTrustsAnImportedTokenOnlyWithItsImporter | Stricter | It was an expected failure. On real nodes, `offboard` lists such a token. |
| TestAnyRelayoutBeforeTheSafetyFormatIsAKeyCutoff (removed) | Changed contract, with less protection | An offboarding by an earlier release no longer restricts imports. CHANGELOG.md says to repeat it. |
| TestOffboardingBeforeTheFinalizationSetsTheKeyCutoff | Stricter | It was an expected failure. |
| TestImportAcceptsASecretThatBothClustersHave and its child's test (merged) | Stricter | It now runs the service. |
| TestListedRevocationCoversTheChildOfAConcurrentlyReplacedFirstToken | Stricter | Only the operator's token may remain. |
| TestOffboardingFailsWhileANodeThatWasAddedDuringItHasItsOldKey | As strict | Adds `--accept-old-keys`, since the cutoff starts at step 1. The assertion is unchanged. |
| TestTokensOfALostClusterNeedTheLaterRevocations | Changed contract | The refused importer now lacks a role. |
| TestRevocationCostIsLinearInTokensAndHolders, TestListingOfOneTokenDoesNotCopyTheCatalog, both tests of known_resource_bugs_test.go | Stricter | The same bounds, no longer expected failures. |
| actions_test.go | As strict | Only a new parameter. |
| `TestBackwardStepDuringDowntimeBackdatesNoChange` | Stricter | Both expected failures are assertions. The idle case is a new expected failure. |
| `TestUndoIsIncompleteIfItRecreatesAValueForgedBeforeSince` | Stricter | An assertion, with a base and a gap. It covers only a deletion by the second thief: see find 1. |
| `bulk/job_test.go`, `TestEveryShardRecordsTheStartOfAnAge` | Same | Only the type of `Source` changed. |
| `TestEmptyRunOfARepetitionHidesNoCorrection` (deleted) | Replaced | "correction after a killed repetition" in `job_identity_test.go`, without the concurrent repetition. The script `interrupted_repetition_captures_corrected_file` passes. |
| `TestAbortedEmptyRunBlocksNoOpenJob` (deleted) | Slightly weaker | It was an expected failure. The identity matrix aborts no empty run. `repetition_leaves_second_run` passes, but find 7 is the same case with two tokens. |
| `TestAddedOverwriteRestoresAfterAnUnrecordedEnd` (deleted), `TestRestoreThatAddsOverwriteCanBeRepeated`, `TestRollbackIsNoRepetitionOfARestoreWithoutARecordedEnd`, `TestRestoreNeverSucceedsWithoutOpeningOrStoringAnything` | Changed contract | An added flag is refused, as the manual says. Later writes are still checked. |
| `TestKilledRepetitionLeavesNoRefusedCheckpoint` | Same | It needs a large copy to reach the same request. |
| `TestRepetitionWithAnotherTokenKeepsLaterWrites`, `TestRepetitionOfAnEarlierRestoreKeepsLaterWrites`, `TestRollbackOfAnotherTokensImportIsNoRepetition`, `TestKilledImportOfAnotherTokenHidesNoKey`, `TestFinishNoticesAMissingPartOfThePreviousRelease` | Stricter | Expected failures are assertions. The unfinalized case remains an expected failure. |
| `TestAbortedJobIsNeitherRepeatedNorIgnored`, `TestImportIsIdentifiedByItsContent`, `TestRestoreThatMayRevertALaterImportIsNoRepetition` | Same | Only the message changed. |
| `index/import_jobs_test.go`, `index/located_range_test.go` | Stricter | Only added lines. |
| `repetition_starts_new_job.patch` | Changed contract | After the refusal it checks the repetition of `--job second`. Both variants that were run pass. |
| `repeated_import_after_recovery_erases_writes.patch` | Changed contract | Only timeouts changed, for the documented 5 minutes without write IDs. |
| `check_forged_records.patch` (tokens; not run) | Changed contract, with a weaker check | Forged records may be accepted, and must only fail after their importer's revocation. The comparison of token lists omits its descendants. |
| `TestSuccessorSavesNoWriteThatItsPredecessorHasFailed` | **Weaker** | It no longer requires `unknown` for a future ID at a frozen cluster. Its case `unreachable` has no replacement that passes, and now breaks: finds 2 and 1. |
| `TestSuccessorSavesNoFutureWriteIDThatFailedBeforeTheFreeze`, renamed | Stricter, with a gap | An expected failure became 3 passing cases. It omits "after the backup" with a disaster, which is find 2. The lead fell from 4 minutes to 12 s, so a move that takes 12 s on a slow machine passes without the fix. |
| `TestSuccessorFailsNoFutureWriteIDThatAReturnedPredecessorHasSaved` | Stricter | It was an expected failure. The same caveat on 12 s holds. `TestTokensOpenNoSuccessorBeforeTheLastWriteIDOfItsPredecessor` keeps 4 minutes. |
| `TestWaivedNodeCannotReplaceTheRecoveredHistory` | Changed contract | Its write lost the ID, which now gets 410. The assertions are the same. |
| `TestWaiverReusesNoVersionWriteIDOrImportRun` | Changed contract | The same. The failed ID is below the floor, where `checkHorizon` does not apply, so it still tests the floor. |
| `TestAcknowledgedDivergenceServesReadsWithFullDisks` | Stricter | It was an expected failure. Its write lost the ID. Real disks with 6 MiB free pass. |
| `TestOnlyAnAdministratorEndsTheWaitForANode` | Changed contract | Only the ID is gone. `TestWritesResumeAtTheReportedHorizon` covers writes with one. |
| `TestDivergedReplicaConvergesAndIsReported` | Changed contract | The same. |
| `TestUpgrade_DivergenceIsFoundBetweenPrograms` | Changed contract | The same. I saw no changed test that still sends an ID after a waiver in a mixed cluster. |
| `TestPowerLossAfterAWaiverKeepsTheGenerationSwitch` | Changed contract | The same, and it still compares the versions. |
| `recoverWithoutMinority` in `sim/disasters.go` | Changed contract, less coverage | After a `HorizonError` it writes without an ID, and accepts any horizon. |
| `TestWaiverExpiresTheWriteIDOfAFastClock`, moved | Stricter | It passes with 4 delays, and also checks saved IDs and imports. |
| `TestEmptyMajorityRetiresNoEarlierDisk`, moved | Stricter | It passes in the simulator, with the new hook. Real processes agree. |
| `TestWitnessesThatNeverRanConfirmNoOldGroup` | Stricter | It passes with 2 to 4 joined nodes. 1 is a new expected failure. |
| `TestRemovalWithALostShardWorksAtANodeOfThePreviousRelease` | Stricter | It was an expected failure. Real old nodes agree. |
| `TestWaivedNodeThatReturnsBeforeTheSwitchBlocksNoRecovery` | As strict | It is an expected failure with 12 seeds, of which any may show it. |
| `TestResetWithoutSurvivorsKeepsTheWritesBeforeTheLastRotation`, deleted | No change since e1b54227 | It was added and reverted with its feature. |
| `repeated_import_after_recovery_erases_writes.patch` | Changed contract | The deletion may take 330 s instead of 30 s. The check is the same, but the import no longer repeats within the 5 minutes. |
| `slow_hosts_test.go`, `busy-network` | **Weaker** | Still an expected failure, but the packet rate rose from 1,100 to 1,900, and one of 3 seeds suffices. It now passes with a storm on any number of seeds, so it guards none of the gains, although `journal/bulk-window.md` lists it as a test of the window. |
| `slow_hosts_test.go`, `slow-reads` | Changed coverage | Same limits. It now runs format 8 with hedged writes, so the unfinalized format runs only with a flag. `savedCount` is only logged: a node that refused every write would pass. |
| `loss_test.go` | **Weaker in format 8** | The leader's growth is divided by the bytes of format 7. By the journal, 7.6 to 11.8 MB (1.55) passes the limit of 1.25. Format 7 is as strict. The whole test, with its checks of errors and latency, is skipped once `PreviousFormat` is 8. |
| `feed_test.go` | Slightly weaker | The wait for deletions is 15 s instead of 5 s. The assertions are unchanged. |
| `shard_loss.go`, `operator.go` | Changed contract | Opening a shard may take `MaxWriteIDLead` longer, only after a switch of the system shard. It applies also when that horizon has long passed. |
| `packet_cost_test.go` | Stricter | The expected failure is now a requirement on 4 seeds. It still needs `-cost.nodes`, and runs the unfinalized format, so without forwarding. |
| `hot_shard_attack_test.go`, `hot_shard_content_test.go` | Stricter | `moving-page` must pass. `moving-range` is a new expected failure. That of the onset moved from seed 301 to `-hot.cold` with seed 303, outside CI. |
| `disasters.go`, `generation_switch_test.go`, `replicas_test.go`, `upgrade_test.go`, `waiver_faults_test.go` | Changed contract | The write after a waiver has no ID, as CHANGELOG.md says (410 for 5 minutes). The removed test was an expected failure. |
| `recovery_known_bugs_test.go` | Stricter | Two expected failures became requirements, and the case of one joined node remains one. The race uses 12 seeds. |
| `host_frontend_test.go`, `reader_apps_test.go`, `cluster.go`, the models of `hedging` | As strict | They follow the product's interfaces. |
| `cluster_overload_test.go` | Changed contract | The report may outlast the load by `overloadSurveyLifetime` instead of 1 s. |
| `hedging/matrix_test.go` | Changed contract | A refused first read makes 15 attempts instead of 13. |
| `hedging/declined_hedge_test.go` | Narrower | It now presets `hasUnansweredCall`. A new test covers the other state. |
| `barrier_pacing_test.go` | Changed contract | A new formula, with 11 cases instead of 4. |
| `lease/copied_lease_test.go` | Deleted | An expected failure for a removed hook. `sim/disk_in_use_test.go` is new. |
| `located_range_test.go`, `import_jobs_test.go`, `resend_test.go` | Stricter | Only additions. |
| admin/admin_test.go | As strict | Only the signature of `newHolderMatcher`. With `true`, it matches more names in an assertion that requires no match. |
| admin/long_names_test.go | As strict | The same signature. The allocation bound is unchanged. |
| admin/token_model_test.go | Stricter | A revocation by holder now also covers stored tokens and importers, and an offboarding must keep the kept tokens. |
| check_forged_records.patch | Different coverage, slightly weaker | It revokes `--holder insider`, the importer's creator, instead of the importer's ID. That adds the indirect case, but the script no longer checks forged records against a revocation by ID. The list filter follows `local_ancestors`, and `require_rejected` still checks each forged secret. |
| repeated_import_after_recovery_erases_writes.patch | Changed contract | Only timeouts: the deletion may take 330 s instead of 30 s, because a recovery refuses write IDs for 5 minutes (264f9d1e). The final check is unchanged. |
| hedging `testdata/traces.txt`, `answer:2300` and the new queue traces | Changed contract, **weaker for A1** | Reads now time out with a single attempt (`0 n06; 2000 timeout`). That records find 1 as expected. |
| Other traces, `TestRefusedReadsMakeFewAttemptsUntilTheClientHasBeenIdle`, JS `read.test.ts` | Changed contract | The first refused read may make 15 attempts instead of 13. |
| `TestBlockedReadWithoutRetryBudgetIsAnsweredByTheNodeThatDeclinedItsHedge` | As strict | `hasUnansweredCall` keeps the long free interval, which is the harder case. |
| hedging's models; sim's `host_frontend_test.go`, `reader_apps_test.go` | As strict | They follow the new `RecordConnection` and refusal batches. No limit changed. |
| `TestLossDoesNotMultiplyPeerBytes` | **Weaker** for format 8 | The leader's growth is divided by format 7's bytes, which its comment puts at six times as many. So 1.15 and 1.5 permit about 1.9 and 4 times its own bytes. The total's limit and format 7 are as before. It skips entirely once `PreviousFormat` is 8. |
| `TestBlockOnSlowMachinesCausesNoRetryStorm/busy-network` | Easier scenario, still an expected failure | 1,900 packets/s instead of 1,100, and any of 3 seeds. It newly requires that the healthy load fits. |
| The same, `slow-reads` | Same limits | It now runs only format 8, with hedged writes. The unfinalized format is no longer covered. |
| `TestProbingByDelayStaysBelowAMajority` | As strict | An expected failure on any of 12 seeds, so a fix must pass all 12. |
| `TestShardWithMostWritesStaysWithinLoadRatio` | Stricter | No longer an expected failure. It is skipped without `-cost.nodes`. |
| `TestZoneAtItsSocketLimitFailsFurtherDials`, `TestDialOfAnUnreachableNodeWaitsForTheNextSYN` | Changed contract | Deleted and trimmed with the harness's socket limit. |
| listener tests; adminhandler `actions_test.go` | As strict or stricter | A further header check, and new signatures. |
| `known_resource_bugs_test.go` | Stricter | Both tests are in `delegations_test.go` with the same limits, and must pass. |
| `job_empty_run_test.go` | Replaced | By `TestSecondCommandIsTheSameJobOrANewOneOrRefused` and `TestAddedOverwriteIsRefusedUntilTheRestoreHasEnded`. I saw no case with an operator's abort of the empty run. journal/README.md still lists both bugs as open. |
| Other job and restore tests, `removal_at_old_node_test.go` | Stricter, or changed contract | Expected failures became requirements. An added `--overwrite` is now refused. |
| `TestImportNeedsTheSuccessorsFirstToken`, `successor_test.go` | Changed contract | Any token with every role may import. Its revocation is tested instead. |
| Succession write ID tests | Changed contract | The lead is 12 s instead of 4 minutes in two tests that must now pass. A leading ID resolves as failed instead of unknown. |
| `offboard_added_node_test.go`, `offboard_replaced_node_test.go` (c1772a9c) | Changed contract | They need `--accept-old-keys`. The assertions are the same. |
| `TestRunWithALateGeneratorIsStoppedAndStillChecked` (c1772a9c) | Same assertions | The pause is 1.2 s instead of 2 s. |
| `TestSecondCommandIsTheSameJobOrANewOneOrRefused` | Stricter | Five new cases. The kill follows the first request with `job`, instead of request 3. |
| `runUntilRequest` | As strict | It passes the same condition to `runUntilMatch`. |
| `TestSuccessorSavesNoFutureWriteIDThatItsPredecessorHasFailed` | Changed contract | The ID now fails before the freeze, because a frozen cluster answers `unknown`. It adds a long lead. |
| `TestSuccessorFailsNoFutureWriteIDThatAReturnedPredecessorHasSaved` | Stricter | It keeps both assertions, and adds a long lead. |
| `TestTokensOpenNoSuccessorBeforeTheLastWriteIDOfItsPredecessor` | Changed contract | The resolution precedes the freeze. It still requires 503. |
| `TestSuccessorSavesNoFutureWriteIDThatFailedBetweenTheBackupAndADisaster` | As strict | The 4 minutes became a constant. |
| `TestSuccessorSavesNoWriteThatItsPredecessorHasFailed` | Stricter | It requires `unknown` for a future ID. |
| `TestImportWaitsForTheWriteDelayAfterAWaiver` | Stricter | It adds `status` and `put`. |
| write_id_horizon_test.go, write.test.ts, test_scripted_nodes.py | Additions only | `TestRepeatedPutIsSavedAtOnceAfterAWaiver` is a new expected failure. |
