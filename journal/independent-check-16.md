# The checks of format 8

Independent tests ran unchanged programs as separate processes, first at baf784b5, and then after each group of fixes. [The index](README.md#finds-since-baf784b5) has a file for each find.
[The patch](independent-check-16.patch) adds their scripts to the audit, under `audit/format-8/`. Those that need the released program expect `../shiftkv-baf784b5`. Their paths were rewritten for the patch, and they have not run in that form.

| Part | Code | Finds | What passed |
|---|---|---|---|
| Core, with wrong clocks and full shards | baf784b5 | 7 | 546,699 recorded observations had no lost write or stale read. |
| Clients and browsers | baf784b5 | 8 | 15,946 writes and 43,830 reads in Chromium and Firefox, under 82 faults |
| Operator's tools | baf784b5 | 9 | 183 random node changes, with 33,735 writes |
| Archive, feed and listener | First fixes | 6 | 24,721 writes under 47 faults, and 54 exact restores |
| Disks, and the upgrade from baf784b5 | First fixes | 5 | Five recorded upgrades with rollbacks, and 178 faults |
| Repeated commands | First fixes | 11 | 117 kills of commands lost none of 394 writes. |
| Resets and successors | First fixes | 6 | 7 resets, 4 salvages and 4 planned moves had no unstated loss. |
| Watches and recipes | First fixes | 6 | 9,313 samples of `current` |
| Waivers and clocks | First fixes | 7 | 74,988 operations with 12 waivers |
| Access | First fixes | 8 | An offboarding with a node down |
| Old directories | Second fixes | 2 | 9 power losses and 216 interrupted starts |
| Repeated commands and successors | Second fixes | 7 | 97 kills of commands |
| Access | Second fixes | 7 | Planned moves after a growth |
| Archive and clients | Second fixes | 4 | 8,935 writes under 21 faults, and 27 exact restores |
| Waivers, founders and clocks | Second fixes | 3 | 415,273 observations under 150 faults. baf784b5 opens a disk with the marker of a waiver. |
| Jobs, token imports, `getIfChanged` and chunked bodies | Last fixes | 4 | 23 imports of forged records, and 67,155 pipelined responses |

The finds did not become rarer with each round of fixes. The repetition of jobs, the write IDs of successors, and offboarding with imports each had three rounds in one place, and need a simpler design rather than a fourth.

## The audit's scripts

At 8775a6eb, 154 of the 164 scripts that ran exited with 0, without their further flags, and with the patches of `adapted-scripts/`. Those of `limits/`, of `reproductions/operations`, and six of `crashes/` did not run.

| Script | Exit code | Why |
|---|---|---|
| `returned_predecessor_serves_and_saves`, `frozen_clocks_keep_lease_after_reset`, `kb14_kb16_minority_or_restart_stops_shards` | 1 | Known issues |
| `ok_to_stop_approves_running_nodes_behind_broken_link`, and the two of the playbook | 1 | Known issues, with no attempt yet |
| `old_disks_renew_lease_after_reset`, `outdated_roster_renews_lease_after_reset` | 2 | `node remove` now refuses their running nodes. They need an adaptation that blocks the public ports too. |
| `restore_without_overwrite_loses_write` | 2 | Its repeated restore is a complete job. With `--job` it exits with 0, and that patch has had no independent check. |
| `lagging_member_never_catches_up` | 2 | The shared machine was too slow for its load: it needs 3,500 PUTs a second, and got about 2,000. |

## Cost for the main job

`insider.yaml` ran with `--duration 20s` on an idle machine of 32 cores, at baf784b5 and 8324081d alternately. No read missed in any run. The second run of baf784b5 is invalid, because its generator was late.

| | baf784b5 | 8324081d |
|---|---|---|
| CPU time for each read, µs | 818, (908), 756 | 849, 820, 753 |
| Median read, ms | 18.0, (18.9), 16.8 | 17.3, 17.8, 17.0 |
| Warm p99.9 in the worst 5 s, ms | 259, (1,344), 227 | 227, 541, 226 |
| Median write, ms | 57.3, (58.9), 56.8 | 57.1, 57.3, 56.8 |
| Load ratio | 2.73, (3.14), 2.89 | 2.83, 3.37, 2.63 |

The run with 541 ms had the longest wait for the host's processors of all six.

## Failures of CI

| Test | Cause |
|---|---|
| Two tests of a relayout | They froze the layout before the page had moved, once format 8 shifted their schedule. They now wait for the page. The first guess, that the leader held the segment, was wrong. |
| `TestUpgradeUnderAttackPassesEveryStep`, `TestUpgrade_ResetAdoptsTheActiveFormat` | Each started its cluster in the wrong format. |
| `TestQueuedHandshakesAreRefusedAndCounted` | An acceptor that had just seen no free slot refused the last connection. The test allows one such refusal for each acceptor, and still needs exact counts. |
| `TestOrdinaryLossesKeepNearMembers`, `TestReadAcrossSitesTakesOneRoundTrip` | [An older bug, and a wrong limit](bug-bad-member-counts-as-probing.md) |
| `TestValueOfAnUnansweredProposalStaysUntilItsWriteIsSettled` | [A regression](bug-uncorrected-leader-refuses-writes.md) |
| The watch trace "a stream is replaced if its proofs keep expiring before the next arrives" | It failed in 8 of 64 runs in JavaScript, and also in Go. Its stream was proven for only 4.4 s, so the backoff added 100 ms to a random delay of up to the 1 s that the trace waits. Its stream now lasts 5.2 s, and 96 and 500 runs pass. |
| Two integration tests, and Python's `test_recipes` | A port was taken between its probe and its use, while other test runs shared the machine. Ports are reserved only within one process. |

## Changed tests

Each row is the verdict of a check by someone who did not write the change, mostly from its diff. The rows that say "weaker" for `feed_test.go`, `shedding_test.go`, `relocation_cost_test.go`, `sites_test.go`, `compatibility_writer_test.go` and the import's 413 case were tightened afterwards.

| Test | Verdict | Evidence |
|---|---|---|
| client/feed_test.go, `TestUnavailableShardDelaysNoOtherAndLosesNothing` | Changed contract, and slightly weaker | A new cursor must now fail first. The check that `HasAllCurrentKeys` is false while a shard is unavailable became one of `IsCaughtUp`, although the flag still exists. |
| archive/fake_cluster_test.go | As strict | It adds signatures, a time for each shard, and new method signatures. |
| archive/follow_test.go, `TestSummaryBoundsWriteIDsThatWereNotChecked` | As strict | Only the call of `openStore` changed. |
| archive/scale_linux_test.go | Stricter | It waits for every index. |
| archive/undo_test.go, three tests | Changed contract | New outcome names, and `later_write` for tainted targets. The required values are the same. One dry run became a real one. |
| integration/archive_test.go, three tests | Changed contract | The exit code is 2 instead of 0, `superseded` is new, and prefixes end in a separator. The checks of the content are the same. |
| backup/format_test.go, `TestEditedBackupWithNewChecksumsIsRefused` | Stricter | The expected failure moved to signature_test.go as a real test. Its comment stayed behind, above another test. |
| publichandler/changes_test.go, two tests | Changed contract | A new cursor needs every shard. The earlier assertions remain for an existing cursor. |
| sim/feed_relayout_test.go, two tests | As strict | Only the selection of the blocked segment changed. |
| listener/shedding_test.go, `TestQueuedHandshakesAreRefusedAndCounted` | Slightly weaker | It allows up to GOMAXPROCS refused handshakes after slots are free, where it allowed none. The counts must still be exact. |
| sim/relocation_cost_test.go | **Weaker** | It now sets `SkipsValueRetention`. The limits are the same, but the gate on deletion notices no longer measures the production path through the retention queue. A longer run would. |
| sim/batch_copies_test.go | Stricter | Two expected failures must now pass in format 8. The case of one absent node runs only in the previous format, which is the harder one. |
| sim/feed_relayout_test.go | As strict | Only the choice of the blocked segment has changed. The assertions remain. |
| sim/script_network_test.go, fence_test.go | As strict | Helpers: a message gets its required format, and a configuration is a parameter. |
| integration/compatibility_cluster_test.go | Stricter | It requires a fixture of format 7. |
| integration/compatibility_test.go | Changed contract | `--skip-signature-check` and `--confirm-single-node`, both in CHANGELOG.md. |
| integration/compatibility_writer_test.go | Changed contract, slightly looser | The fixture's logged value may be in a DOUBLEWRITE file instead of Pebble. That matches the storage of format 7, but it checks only 100 bytes, and not the record's key. |
| integration/node_removal_repetition_test.go | As strict | A helper was extracted, and waits for the port. |
| integration/serve_test.go, harness_test.go, node/environment_test.go | As strict | Setup only. |
| adapted-scripts/old_disks_beyond_k_lose_write.patch | Changed contract | With `--all-copies`, it requires a final 503 instead of 200. Any wrong 200 or 404 still fails. |
| archive `fakeWriter.AddWrite` | As strict | Only the signature changed. It ignores `ValueHash`, so the unit tests do not cover that path. |
| `TestUndoReportsEachOutcome` | Changed contract | Three outcomes are renamed or stricter. The expected values are unchanged. |
| `TestUndoAcrossGapKeepsUnseenChanges` | Changed contract | `restored` became `later_write`, with the same value. |
| `TestUndoSelectsDescendantsOfRevokedToken` | Stricter | `--keep-created` must now be incomplete with an untraced writer. |
| `TestUndoKeepsEveryLaterWriteOfOthers` | Changed contract | Exit code 2 instead of 0, exact counts, the same content checks. |
| `TestRestoreOfPrefixLeavesClusterServing` | As strict | The prefix has a `/`, and the same error is expected. |
| `TestUndoKeepsAWriteWithoutAnIDThatIsIdenticalToTheThiefs` | Changed contract | `later_write` became `superseded`, with the same content. |
| `TestImportKeepsItsStartAfterAFailureToRead`, now `TestCheckpointOfAMissingFileIsRefusedOnceItExists` | Changed contract | A refusal replaces the resumption, as CHANGELOG.md says. The later write is still checked. |
| `TestFailedImportThatCannotBeResumedLeavesNoRun` | Weaker in one case | The 413 step is deleted. With format 8 that run stays open, which `TestImportIsIdentifiedByItsContent` checks. Before the finalization it must still be aborted, and this test no longer checks that. |
| `TestInterruptedEndOfAnImportCanBeRepeated` | Changed contract | It adds the refusal. For `finish`, part 1/2 has now run before the late attempt, which must still be refused. |
| `TestLatePartStoresNothingAfterTheEnd` | Changed contract | The command refuses, so the library finishes the run. The later checks are unchanged. |
| `TestRepeatedRestoreKeepsWritesAfterTheFailure` | Changed contract | "already complete", and `--job` for the earlier expectation. |
| `TestRestoreNeverSucceedsWithoutOpeningOrStoringAnything` | Changed contract | Exit code 0 instead of 1 (D38). The later write is still checked. |
| `TestRestoreOverOtherDataNeedsFlagAndCountsChanges` | Changed contract | `--job` was added. The old steps, a change and then the same restore, now exit with 0 and change nothing, as documented. |
| `TestInterruptedRestoreLeavesClusterUnavailable` | As strict | `--job` starts the second restore. |
| `TestLostShardIsRestoredAlone` | Changed contract, and stricter in one step | Its second deletion is now a failing conditional one, so no key is undecided and no code is needed. It adds the refusal of a node that answers at its public URL. |
| `TestRemovalRefusesAPartitionedNodeAndCanBeRepeated` | As strict | The responder moved to a helper. |
| `TestResetComparesTheTimeOfABackupWithoutVersions`, now `TestResetRefusesAStateFromDuringTheBackup` | Changed contract | No time is compared any more. It still requires the refusal and the kept value, and adds the dry run. |
| `TestSurvivorScanDiscardsNoStateForABackupWithoutVersions`, now `…FromDuringTheBackup` | Changed contract | The same two assertions, with versions instead of times |
| `fence_test.go` | As strict | A helper takes a configuration. |
| `TestRetirementRefusesASuccessorThatLacksChanges` | Changed contract | It opens the successor before its write, and keeps every assertion. Its later restores therefore run in an open successor; `move_history.py` repeats a restore in a closed one, and passes. |
| `TestNodeThatMissedTheRetirementServesNoKey` | Changed contract | It adds `succeed --predecessor retired` before the deletion. |
| `TestClientsNeverGoBackWhileAllClustersRun` | Changed contract | It opens the third cluster with `--predecessor unreachable`. |
| `sdk/js/test/successor.test.ts`, `sdk/python/tests/test_successor.py` | Stricter | Only additions. Neither repeats a caller's ID in a client that starts in the successor. |
| `sdk/js/test/endpoints.test.ts` | As strict | It checks the refresh's first request, because confirmations now follow it. |
| `sdk/js/test/support/fake-network.ts` | As strict | An export |
| `reset_loses_flushed_writes.patch` | As strict | The same 200 reads, in parallel. As before, a refusal passes. |
| `returned_predecessor_serves_and_saves.patch` | Changed contract | It adds the flag that its write needs, and keeps all three checks. |
| `cache_without_cluster_id_forgets_move.patch` | Changed contract | It opens the successor, and changes no check. |
| apitest/response.go, publichandler/batch_test.go, `TestPutGetHeadDelete` | Changed contract | Still an exact header, now `no-store`. CHANGELOG.md lists it. |
| `TestOtherRoutes` | Stricter | Also requires `Shiftkv-Attempt` in the preflight. |
| publichandler/overload_test.go | Changed contract | The fixture sends `Content-Length: 0` because of the 411. No assertion changed. |
| sim/follower_checks.go | Changed contract | Allows a repeated absence only as a stream's first change of the key. CHANGELOG.md lists it. |
| `TestMovingToALaggingNodeNeverGoesBack` | Changed contract, and stricter during the lag | Expects exactly one repeated absence, and now no change from the lagging node. |
| sdk/js/test/browser.test.ts | As strict | The fake answers a batch. The assertions on the cache and on preflights are unchanged. |
| sdk/js/test/binding.test.ts, read.test.ts, watch.test.ts, cli/data/watch_test.go, listener/event_stream_test.go, incomplete_write_test.go | Stricter | Additions only |
| sdk/js/test/endpoints.test.ts | As strict for `known_version` | Checks the refresh's first request instead of its last. Neither form limits the number of requests. |
| sdk/js/test/support/fake-network.ts | As strict | Exports a function. |
| sdk/js/test/successor.test.ts, sdk/python/tests/test_successor.py | Changed contract | Signing flags, and added assertions. |
| sdk/python/tests/test_recipes.py | As strict | The fault indexes move by one for the new read, and the ID comes from the URL. |
| sdk/python/tests/faulty_proxy.py | As strict | Normalizes header names, which avoids a duplicate `Content-Length`. |
| `TestFirstNodeFromBeforeGrowthDoesNotServeAlone` | Changed contract | Exit code 78 became a 503 and a log line. It still requires the new value afterwards, now without emptying the disk. Removing `data.counter` makes the rollback harder to detect. |
| `TestIsolatedFirstNodeFromBeforeGrowthServesNoOldValue` (removed) | Weaker | The expected failure on real processes, with one founder, is gone. Its replacement checks only the confirmation of an earlier format. `TestIsolatedFoundersWithOldFilesServeNoOldValue` is simulated, with 2 founders. Nothing asserts an effect of a late beacon, which is now only logged. |
| `TestNodeWithoutClusterTimeDoesNotTrustItsClock` | Changed contract | The refusal after a backward step is now required only after a restart. The running node must save that write instead. |
| `TestMinorityCannotMoveMajorityTime` | As strict | The same assertion. The test now sorts the clocks and supplies the majority, so it no longer covers those two steps. |
| `TestSlotsFollowTheMedianClockBeyondTheErrorOfItsReading` | As strict | A renamed accessor and a conversion. |
| `TestOnlyAuthenticBeaconsAreReported` | As strict | Only the receiver's construction changed. |
| `old_disks_beyond_k_lose_write.patch` | Changed contract | With `--all-copies`, it requires 503 and skips the readiness. The check for a lost write is unchanged. |
| `admin_test.go` | Changed contract | Adds `--keep-token` for the loader, because a replaced token's writers are now listed. No assertion is removed. |
| `first_key_test.go` | Changed contract | Adds `--keep-own-token` and `--accept-old-keys`, with the same assertions. |
| `known_access_bugs_test.go`: colleague's token | Changed contract | Now in `offboard_copied_tokens_test.go`. It requires exit code 2 for the old command, and 401 after the new one. No token is created concurrently. |
| `known_access_bugs_test.go`: added node's key | Stricter | Now in `added_key_age_test.go`, with old, undated and future keys for `add` and `replace`. |
| `offboard_added_node_test.go` | Changed contract | Only `--keep-own-token`. |
| `offboard_interruption_test.go` | Changed contract | The same. |
| `offboard_repetition_test.go` | Changed contract | The same. |
| `offboard_replaced_node_test.go` | Changed contract | The same. |
| `offboard_test.go` | Changed contract | The same. |
| `token_lineage_test.go` | Stricter | Also requires the refusal of the first token's ID. |
| `successor_test.go`, `successor_faults_linux_test.go` | Changed contract | Add `--predecessor` before the successor's first write. |
| `first_token_children_survive_offboard.patch` | Changed contract, with a slightly weaker control | `--keep-created` also applies under `--control`, so that no longer exercises the revocation of an ordinary parent's child. |
| `known_access_bugs.patch` | Changed contract | The copied token's case uses `--new-token-file --revoke-listed admin`, and still checks the child's access. |
| `offboard_misses_zone_edit.patch` | Changed contract | Only `--keep-own-token`, without which exit code 2 would pass trivially. |
| `offboard_skips_last_step.patch` | Changed contract | Only `--keep-own-token`. |
| `offboarded_admin_controls_retired_cluster.patch` | Changed contract | The same, and the roster check stays. |
| `prefix_relocation_stalls_offboard.patch` | Changed contract | Only `--keep-own-token`. |
| `removed_key_is_accepted_after_offboard.patch` | Changed contract | `--accept-old-keys` bypasses the new check, so the old one is still reached. |
| `revocation_retry_is_refused.patch` | Changed contract | Only `--keep-own-token`. |
| `token_creation_starves_revocation.patch` | Changed contract | The same. It covers only `--holder`, and `--revoke-listed` fails under such load. |
| `unwritable_audit_file_fails_admin_commands.patch` | Changed contract | Only `--keep-own-token`. |
| internal/sim/relocation_cost_test.go | Stricter | Same limits and default tuning, a warm-up that is 2 min longer, and a new `notices > 0`. It passes with 12 pages (at least 10), 162 notices (at most 260) and 80 puts (at most 150). The first minutes, whose bursts the old window measured, are no longer measured. |
| internal/integration/compatibility_writer_test.go | As strict | Same condition (2 pieces and the logged value), now on a copy after the replay of DOUBLEWRITE. It runs only with `-write-fixture`, and passed twice. The whole test exceeded the check's timeouts (100 and 150 s at GOMAXPROCS=3), so its subtests have no result. |
| client/feed_test.go | Changed contract | A new cursor fails while a shard is unavailable, and the test asserts that. The old assertions remain for a started cursor, with `IsCaughtUp` added. It passes. `HasAllCurrentKeys` now relies on the server's `IsScanning`, which the fake sets. |
| `TestUndoKeepsEveryLaterWriteOfOthers` | Changed contract, as strict | It adds `--literal-prefix` for `"racing "`, with the same expected counts. CHANGELOG.md lists the refusal. |
| `TestFailedImportThatCannotBeResumedLeavesNoRun` | Stricter | It adds a case with 413, and keeps every assertion. |
| `job_evidence_test.go`, `succession_write_ids_test.go` | Additions only | One new test each. The second is an expected failure of a known issue. |
| `sdk/js/test/successor.test.ts` | Stricter | It adds two assertions. |
| `sdk/python/tests/test_successor.py`, `test_scripted_nodes.py` | Stricter | They add an assertion and a test. |
| `repetition_starts_new_job.patch` | Changed contract | The first command may be refused instead of killed, but only with "give an absolute time", and not in the control. The final check is unchanged. docs/import.md has the refusal. |
| `restore_cluster.patch` | Changed contract | It repeats a refused removal with the printed code, and the restore still needs its own. It accepts any list, so it does not test that list, or notice a needless refusal. |
| sim/sites_test.go | **Weaker**, and disclosed | With a majority at the reader's site, the limit rises from 1.3 ms to 30 ms, in all four subtests. With the old file on the new code, only `no zones` fails, at 6.81 round trips (about 7 ms). So 10 ms would do, and 30 ms hides a fourfold slowdown. |
| listener/shedding_test.go | Stricter than b26784c9, slightly weaker than baf784b5 | The allowed extra refusals fall from GOMAXPROCS to one for each acceptor. baf784b5 allowed none. The counts are still exact. 50 of 50 runs pass. |
| tstore/probe_evidence.go (no test) | Changed behaviour | A member that the most reported one names needs 4 witnesses instead of 3. Detection can only be later, which the journal states (up to 1.1 s). The indexes are in range. The commit adds no test. Only read. |
| test_scripted_nodes.py, slow link | Changed contract | 3 attempts instead of 1. |
| test_scripted_nodes.py, slow node | Changed contract | The old rates remain, with 3 attempts instead of 2, and a faster case is added. |
| read.test.ts, browser.test.ts | Changed contract | HEAD and GET replace the batch. OPTIONS is still excluded. Nothing checks the reuse of connections. |
| test_recipe_outcomes.py, test_recipes.py | Stricter | They add a missing key file, a retraction and invalid UTF-8. The removal runs without `-e`. One new expected failure is listed in the README. |
| repeated_key_removal_empties_record.patch | As strict | It only creates the `.pub` files that the page now requires. |
| changes_output_test.go, listener/export_test.go | As strict | Setup only. |
| client/feed_test.go | Stricter | It also checks `HasAllCurrentKeys`. |
| integration/archive_test.go | Changed contract | It adds `--literal-prefix`, with the same assertion. |
| archive/undo_test.go | Changed contract | The first token's ID now needs `KeepsCreated`, as CHANGELOG.md says. A new test covers the refusal. |
| `TestUndoSelectsDescendantsOfRevokedToken` | Changed contract | The undo of the first ID gets `KeepsCreated`, with the same expected outcomes. CHANGELOG.md lists the refusal. |
| `TestChildrenOfATwiceReplacedTokenNeedNoDecision` | Changed contract | The replacement's ID must now list the child, and the creator's must not. No successor is covered. |
| `moveToSuccessor` | As strict | The same commands moved into `retireWithoutImport`. |
| `imported_record_escapes_offboarding.patch` | Changed contract | The forged import may be refused for any reason. The final check is the same, but the script no longer reaches `checkImportedAncestors`. |
| `revoke_listed_fails_after_dry_run.patch` | Slightly weaker | A refusal of both runs is a valid outcome. But the fallback assigns the string of `require_command` to `result`, so a violation there would raise an exception (exit code 2 instead of 1). It cannot pass falsely. |
| `TestResumedNodeSendsNoMessage` (`internal/server/node/resumption_test.go`) | Changed contract | 149113cd removes five clock cases with the clock input. The generation case keeps both assertions, and a case without a change is added. `docs/deployment.md` drops the promise, which baf784b5 did not make. |
| `TestMessagesReachTheTransportOnlyAfterTheBatch` (`environment_test.go`) | As strict | Only the constructor's arguments changed. |
| `TestResumedImportKeepsLaterWritesAndIsRefusedAfterRestore` | Changed contract, as strict | By reading: it adds an assertion that the command without its checkpoint is refused, as docs/import.md and the changelog say. With `--job second`, it keeps the kill, the skipped key and the content check. repetitions's `refused_checkpoint_discards_job.py` passes. |
| `restore_without_overwrite_loses_write.patch` | As strict | It only adds `--job`. HEAD and its control exit with 0. With the comparison after closing disabled (restore.go:161), it reports the violation in 3 of 3 runs. The patched script does not complete with baf784b5, where the original passes. |
| read.test.ts, "getIfChanged needs no 304 in a browser" | Changed contract, narrower | By reading: the assertions are the same, but only for browsers. `conditional-read.test.ts` covers Node.js, but not a 200 with the known version (find 4). |
| read.test.ts, "both requests of getIfChanged share timeoutMs" | As strict | By reading: the assertions are the same, and only the browser path has two requests. |
| `TestParserKeepsFewBuffersOfEarlierHeaders` | Stricter | By reading: the header case has the same input and limit, and a trailer case is added. |
