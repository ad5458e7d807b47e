# Journal

Each `bug-*.md` file describes one bug. The other files record design decisions and measurements. [Replaced tests](replaced-tests.md) has the independent check of each changed test.

Recorded histories cover [watches, the feed and the upgrade under faults](independent-check-11.md), and [restores, resets, imports and offboarding in pairs](independent-check-12.md). [Another check](independent-check-13.md) covers earlier releases, rolling upgrades, archives, successors and tokens. [A review](independent-check-15.md) covers the recovery from current members, the handover of load and the listener's newest limits.

[The checks of format 8](independent-check-16.md) list their finds, the results of all scripts, and the cost for the main job. Its design decisions are [archive times](archive-times.md), [generation switch](generation-switch.md), [jobs](jobs.md), [rollback counter](rollback-counter.md), [time bounds](time-bounds.md).

[The runs on busy links](busy-links.md) and [the checks of those changes](independent-check-17.md) follow these design decisions: [barrier budget](barrier-budget.md), [bulk window](bulk-window.md), [delegation limits](delegation-limits.md), [overload report](overload-report.md), [range spans](range-spans.md), [token lineage rule](token-lineage-rule.md), [value offload worker](value-offload-worker.md), [write fan out](write-fan-out.md), [write id horizon](write-id-horizon.md).

[The checks of the fixes for memory, jobs, small clusters and clocks](independent-check-18.md) precede [the last checks](independent-check-19.md). [The race detector](race-detector.md) runs in CI.

[Where the time goes](where-the-time-goes.md) divides the time of machines and reads at the full size, and [the handover of load](load-handover.md) keeps its generators on schedule.

[The speed targets](speed-targets.md) has each target with its result and its limit. [Large machines](large-machines.md) and [the load ratio](load-ratio.md) trace two of the misses.

[The runs before the release](release-runs.md) has every scenario's result, and the comparisons with earlier versions.

[The retry storm](retry-storm.md) shows what made slow nodes send more packets, and what each remedy gains.

[The first seconds of an overload](overload-onset.md) divides the processors' time at twice and ten times the capacity.

[Clients in a congestion](clients-in-a-congestion.md) explains why warm readers missed more reads than cold ones.

[The change feed](change-feed.md) compares the ways to keep superseded values, and measures what a write pays.

[Watches](watches.md) compares the ways in which a node can learn of changes, and measures their cost.

[Maintenance bytes](maintenance-bytes.md) divides A6 into its parts, and shows why the busiest node has no margin.

[Probing across sites](probing-across-sites.md) shows why a read of one round trip must reveal something, and how a group notices.

[The fixes of earlier releases](earlier-fixes.md) lists what each of them cost.

[A walk through the manual](manual-walkthrough.md) lists where a new reader got stuck, and what the design pages had wrong.

The tables give the state of every reported bug. An impossible fix has its argument in the linked file.

## Reproduction scripts of 17a5f10

[The last run of all scripts](independent-check-14.md) confirms these states, and lists the adapted copies and the flags that did not run.

| Script | State | File |
|---|---|---|
| access/first_token_children_survive_offboard | fixed | [token-descendants-survive](bug-token-descendants-survive.md) |
| access/healthy_status_with_all_copies_lost | fixed | [status-counts-unreachable-copies](bug-status-counts-unreachable-copies.md) |
| access/keep_token_misses_children | fixed | [token-descendants-survive](bug-token-descendants-survive.md) |
| access/new_token_file_is_deleted | fixed | [new-token-file-deleted](bug-new-token-file-deleted.md) |
| access/offboard_misses_zone_edit | fixed | [zone-edit-unlisted](bug-zone-edit-unlisted.md) |
| access/offboard_skips_last_step | fixed | [offboard-skips-last-step](bug-offboard-skips-last-step.md) |
| access/partial_rekey_locks_out_node | fixed | [rekey-locks-out-node](bug-rekey-locks-out-node.md) |
| access/prefix_relocation_stalls_offboard | fixed | [prefix-cancels-relocation](bug-prefix-cancels-relocation.md) |
| access/remove_during_refill_loses_values (and the waitForCopies leads) | fixed | [removal-counts-unverified-copies](bug-removal-counts-unverified-copies.md) |
| access/remove_through_own_node_fails | fixed | [removal-through-own-node](bug-removal-through-own-node.md) |
| access/removed_key_is_accepted_after_offboard | fixed | [removed-key-accepted](bug-removed-key-accepted.md) |
| access/replace_refused_after_restart | fixed | [restarted-member-stays-inactive](bug-restarted-member-stays-inactive.md) |
| access/restore_is_not_audited | fixed | [restore-not-audited](bug-restore-not-audited.md) |
| access/revocation_retry_is_refused | fixed | [revocation-retry-refused](bug-revocation-retry-refused.md) |
| access/revoked_token_returns | fixed | [delayed-admin-action](bug-delayed-admin-action.md) |
| access/token_creation_starves_revocation | fixed | [revocation-starved](bug-revocation-starved.md) |
| bulk/delayed_request_after_resumed_import | fixed | [import-undoes-later-write](bug-import-undoes-later-write.md) |
| bulk/failed_export_looks_complete | fixed | [failed-export-looks-complete](bug-failed-export-looks-complete.md) |
| bulk/failed_import_overwrites_later_write | fixed | [import-undoes-later-write](bug-import-undoes-later-write.md) |
| bulk/failed_restore_leaves_shards_open | fixed | [repeated-restore-erases-writes](bug-repeated-restore-erases-writes.md) |
| bulk/import_overwrites_write_during_sort | fixed | [import-undoes-later-write](bug-import-undoes-later-write.md) |
| bulk/import_part_overwrites_write | fixed | [import-undoes-later-write](bug-import-undoes-later-write.md) |
| bulk/import_recreates_deleted_key | fixed | [import-undoes-later-write](bug-import-undoes-later-write.md) |
| bulk/library_import_keeps_first_duplicate | fixed | [import-undoes-later-write](bug-import-undoes-later-write.md) |
| bulk/library_import_retry_overwrites_write | fixed | [import-undoes-later-write](bug-import-undoes-later-write.md) |
| bulk/lost_shard_blocks_failed_restore (node remove) | fixed | [restore-blocks-node-removal](bug-restore-blocks-node-removal.md) |
| bulk/old_checkpoint_overwrites_write | fixed | [import-undoes-later-write](bug-import-undoes-later-write.md) |
| bulk/restarted_node_unready_during_restore | fixed | [unready-during-restore](bug-unready-during-restore.md) |
| bulk/restore_without_overwrite_loses_write | fixed | [restore-compares-before-closing](bug-restore-compares-before-closing.md) |
| bulk/resumed_import_after_early_failure_overwrites_write | fixed | [import-undoes-later-write](bug-import-undoes-later-write.md) |
| bulk/resumed_import_after_restore_overwrites_write | fixed | [import-undoes-later-write](bug-import-undoes-later-write.md) |
| clients/aborted_streamed_upload_is_stored, and the lead of a shortened PUT | fixed | [undeclared-body-length](bug-undeclared-body-length.md) |
| clients/failed_write_visible_behind_nginx | fixed | [refusal-taken-as-failure](bug-refusal-taken-as-failure.md) |
| clients/outcome_expires_for_old_write_id | fixed | [old-write-id-outcome](bug-old-write-id-outcome.md) |
| clients/removed_write_id_goes_unnoticed | fixed | [removed-write-id](bug-removed-write-id.md) |
| clients/resent_import_overwrites_later_write | fixed | [import-undoes-later-write](bug-import-undoes-later-write.md) |
| clients/reused_write_id_reports_failed | fixed | [reused-write-id-failed](bug-reused-write-id-failed.md) |
| clients/truncated_scan_page_drops_keys | fixed | [truncated-scan-page](bug-truncated-scan-page.md) |
| clients/write_without_id_applied_twice | fixed | [write-without-id-resent](bug-write-without-id-resent.md) |
| clients/write_without_id_resent_by_nginx | fixed | [write-without-id-resent](bug-write-without-id-resent.md) |
| core/crash_restarts_outpace_rotation | fixed | [restarted-member-stays-inactive](bug-restarted-member-stays-inactive.md) |
| core/frozen_clocks_keep_lease_after_reset | impossible | [frozen-clocks-keep-lease](bug-frozen-clocks-keep-lease.md) |
| core/heartbeats_postpone_recovery | fixed | [restarted-member-stays-inactive](bug-restarted-member-stays-inactive.md) |
| core/old_disks_beyond_k_lose_write (also --restart, --more-writes) | fixed | [old-disks-beyond-k](bug-old-disks-beyond-k.md) |
| core/old_disks_beyond_k_lose_write --all-copies | impossible | [old-disks-beyond-k](bug-old-disks-beyond-k.md) |
| core/old_disks_renew_lease_after_reset | fixed | [old-disks-renew-lease](bug-old-disks-renew-lease.md) |
| core/outdated_roster_renews_lease_after_reset | fixed | [outdated-roster-renews-lease](bug-outdated-roster-renews-lease.md) |
| core/recovered_member_delays_rotation | fixed | [restarted-member-stays-inactive](bug-restarted-member-stays-inactive.md) |
| core/reset_lowers_version | fixed | [reset-repeats-versions](bug-reset-repeats-versions.md) |
| core/reset_repeats_versions_across_clusters | fixed | [reset-repeats-versions](bug-reset-repeats-versions.md) |
| core/saved_write_fails_after_restore | fixed | [saved-write-fails-after-restore](bug-saved-write-fails-after-restore.md) |
| core/write_id_floor_lags_after_outage | fixed | [write-id-floor-lag](bug-write-id-floor-lag.md) |
| disks/deletes_free_nothing_below_64_mib | fixed | [deletes-need-much-free-space](bug-deletes-need-much-free-space.md) |
| disks/flipped_bit_discards_rest_of_log | fixed | [damaged-log-opens-silently](bug-damaged-log-opens-silently.md) |
| disks/full_disks_refuse_deletes | fixed | [small-writes-exhaust-reserve](bug-small-writes-exhaust-reserve.md) |
| disks/full_node_never_collects_missed_deletes | fixed | [missed-deletions](bug-missed-deletions.md) |
| disks/kb13_damaged_log_opens_silently | fixed | [damaged-log-opens-silently](bug-damaged-log-opens-silently.md) |
| disks/kb14_kb16_minority_or_restart_stops_shards (no flag): the wait itself | impossible | [restart-stops-small-cluster](bug-restart-stops-small-cluster.md) |
| disks/kb14_kb16_minority_or_restart_stops_shards --lost-majority | the way out is fixed; the script also expects a minority to serve, which is impossible | [lost-system-shard-has-no-reset](bug-lost-system-shard-has-no-reset.md) |
| disks/kb4_first_node_serves_alone | fixed; a directory of an earlier format needs a confirmation | [first-node-serves-alone](bug-first-node-serves-alone.md) |
| disks/kb50_small_disks_stay_full | fixed | [deletes-need-much-free-space](bug-deletes-need-much-free-space.md) |
| disks/kb53_large_write_fails_on_slow_disks | fixed; open for a rotation during the write | [large-write-needs-two-syncs](bug-large-write-needs-two-syncs.md), [rotation-exceeds-write-timeout](bug-rotation-exceeds-write-timeout.md) |
| disks/kb53_large_write_fails_on_slow_disks --delay-ms=1500 | fixed; 2 of 24 first attempts still timed out, untraced | [large-write-needs-two-syncs](bug-large-write-needs-two-syncs.md) |
| disks/kb5_damaged_copies_survive_restart | fixed | [damaged-copies-stay-unrepaired](bug-damaged-copies-stay-unrepaired.md) |
| disks/kb69_flipped_bit_stops_node (damage; its exit on a full write queue is unchanged) | fixed | [damaged-block-stops-node](bug-damaged-block-stops-node.md) |
| disks/kb6_late_reference_lists_missing_copy | fixed | [late-reference-lists-missing-copy](bug-late-reference-lists-missing-copy.md) |
| disks/kb7_running_node_ignores_damaged_files | fixed | [running-node-ignores-overwritten-files](bug-running-node-ignores-overwritten-files.md) |
| disks/kb8_kb15_all_copies_in_one_zone | fixed | [all-copies-in-one-zone](bug-all-copies-in-one-zone.md) |
| disks/read_does_not_replace_damaged_copy | fixed | [damaged-copies-stay-unrepaired](bug-damaged-copies-stay-unrepaired.md) |
| disks/ready_before_refill_has_started | fixed | [ready-before-refill](bug-ready-before-refill.md) |
| disks/small_writes_exhaust_disk_reserve | fixed | [small-writes-exhaust-reserve](bug-small-writes-exhaust-reserve.md) |
| liveness/blocked_key_fails_healthy_keys | fixed | [breaker-opened-by-blocked-key](bug-breaker-opened-by-blocked-key.md) |
| liveness/blocked_log_prevents_shutdown | fixed | [blocked-log-prevents-shutdown](bug-blocked-log-prevents-shutdown.md) |
| liveness/breaker_stays_open_after_fault | fixed | [breaker-stays-open](bug-breaker-stays-open.md) |
| liveness/failed_writes_fill_disks | fixed | [failed-puts-and-swaps-leak-copies](bug-failed-puts-and-swaps-leak-copies.md) |
| liveness/lagging_member_never_catches_up | fixed | [lagging-member](bug-lagging-member.md) |
| liveness/refused_writes_during_restore_fill_disks | fixed | [unstored-values-leak-copies](bug-unstored-values-leak-copies.md) |
| liveness/stalled_disk_and_restarts_stop_writes | fixed | [restarted-member-stays-inactive](bug-restarted-member-stays-inactive.md) |
| liveness/stopped_node_never_rejoins_after_rekey | fixed | [rekey-locks-out-node](bug-rekey-locks-out-node.md) |
| liveness/write_results_exceed_memory_limit | fixed | [write-results-exceed-memory](bug-write-results-exceed-memory.md) |

## Known bugs of 17a5f10

| Number | State | File |
|---|---|---|
| KB1 | fixed below 10 nodes; impossible from 10 on while every intact holder is down | [old-disks-beyond-k](bug-old-disks-beyond-k.md) |
| KB2 | fixed for the scripted schedules, otherwise open | [old-disks-beyond-k](bug-old-disks-beyond-k.md) |
| KB3 | fixed | [import-undoes-later-write](bug-import-undoes-later-write.md) |
| KB4 | fixed; a directory of an earlier format needs a confirmation | [first-node-serves-alone](bug-first-node-serves-alone.md) |
| KB5 | fixed | [damaged-copies-stay-unrepaired](bug-damaged-copies-stay-unrepaired.md) |
| KB6 | fixed | [late-reference-lists-missing-copy](bug-late-reference-lists-missing-copy.md) |
| KB7 | fixed; a disk that ignores fsync: impossible | [running-node-ignores-overwritten-files](bug-running-node-ignores-overwritten-files.md) |
| KB8 | fixed; a zone with over 63/64 of the nodes: impossible | [all-copies-in-one-zone](bug-all-copies-in-one-zone.md) |
| KB9 | the search covers node changes, resets and damage; its seeds in CI find 5 of 9 planted bugs | [operator-search](operator-search.md) |
| KB10 | fixed | [import-undoes-later-write](bug-import-undoes-later-write.md) |
| KB11 | fixed | [import-undoes-later-write](bug-import-undoes-later-write.md) |
| KB12 | fixed below 10 nodes; impossible from 10 on while every intact holder is down | [old-disks-beyond-k](bug-old-disks-beyond-k.md) |
| KB13 | fixed | [damaged-log-opens-silently](bug-damaged-log-opens-silently.md), [log-damage-after-power-loss](bug-log-damage-after-power-loss.md) |
| KB14 | recover-without loses a running node's writes: fixed; the wait itself: impossible | [restart-stops-small-cluster](bug-restart-stops-small-cluster.md) |
| KB15 | fixed | [all-copies-in-one-zone](bug-all-copies-in-one-zone.md), [large-zone-commits-alone](bug-large-zone-commits-alone.md) |
| KB16 | committed state: fixed; entries that no survivor knows to be committed: impossible, and their keys are listed | [reset-discards-minority-state](bug-reset-discards-minority-state.md), [reset-discards-undecided-entries](bug-reset-discards-undecided-entries.md), [lost-system-shard-has-no-reset](bug-lost-system-shard-has-no-reset.md) |
| KB17 | fixed | [import-undoes-later-write](bug-import-undoes-later-write.md) |
| KB18 | impossible | [frozen-clocks-keep-lease](bug-frozen-clocks-keep-lease.md) |
| KB19 | fixed for empty disks, and below two thirds of old ones; impossible from there | [old-disks-renew-lease](bug-old-disks-renew-lease.md) |
| KB20 | fixed | [reset-repeats-versions](bug-reset-repeats-versions.md) |
| KB21 | fixed | [refusal-taken-as-failure](bug-refusal-taken-as-failure.md) |
| KB22 | fixed | [import-counts-after-retry](bug-import-counts-after-retry.md) |
| KB23 | fixed, except for a power loss during `export >>` | [failed-export-looks-complete](bug-failed-export-looks-complete.md) |
| KB24 | fixed for empty disks, and below two thirds of old ones; impossible from there; clocks: impossible | [old-disks-renew-lease](bug-old-disks-renew-lease.md), [frozen-clocks-keep-lease](bug-frozen-clocks-keep-lease.md) |
| KB25 | narrowed by counter reports; votes: impossible with majority quorums; nonces: open, after a fix was undone | [memory-snapshot-repeats-state](bug-memory-snapshot-repeats-state.md) |
| KB26 | fixed, by [recorded cutoffs](recorded-cutoffs.md) | [majority-of-wrong-clocks](bug-majority-of-wrong-clocks.md), [unobserved-clock-step](bug-unobserved-clock-step.md) |
| KB27 | fixed; impossible for a single URL with no ID | [unbound-client](bug-unbound-client.md) |
| KB28 | fixed | [majority-of-wrong-clocks](bug-majority-of-wrong-clocks.md) |
| KB29 | fixed | [copied-token-survives-offboard](bug-copied-token-survives-offboard.md) |
| KB30 | fixed | [token-descendants-survive](bug-token-descendants-survive.md) |
| KB31 | fixed | [expired-token-before-cluster-time](bug-expired-token-before-cluster-time.md) |
| KB32 | fixed | [stale-node-answers-revoked-token](bug-stale-node-answers-revoked-token.md) |
| KB33 | fixed | [membership-leaks](bug-membership-leaks.md), [awaited-member-revealed](bug-awaited-member-revealed.md) |
| KB34 | fixed | [membership-leaks](bug-membership-leaks.md) |
| KB35 | fixed | [membership-leaks](bug-membership-leaks.md) |
| KB36 | fixed: each token keeps a fair share of the bounded log | [audit-log-eviction](bug-audit-log-eviction.md) |
| KB37 | fixed | [token-prefix-covers-longer-names](bug-token-prefix-covers-longer-names.md) |
| KB38 | fixed | [plaintext-reads](bug-plaintext-reads.md) |
| KB39 | open | [probing-finds-group](bug-probing-finds-group.md) |
| KB40 | fixed (simulator only) | [election-discards-rotation](bug-election-discards-rotation.md) |
| KB41 | open: design limits, stated in docs/guarantees.md | [forwarding-budget](forwarding-budget.md), [listener-overload](listener-overload.md) |
| KB42 | open: design limits, stated in docs/guarantees.md | [forwarding-budget](forwarding-budget.md), [listener-overload](listener-overload.md) |
| KB43 | impossible | [stopped-node-keeps-key](bug-stopped-node-keeps-key.md) |
| KB44 | fixed | [stale-node-answers-revoked-token](bug-stale-node-answers-revoked-token.md) |
| KB45 | fixed | [token-descendants-survive](bug-token-descendants-survive.md) |
| KB46 | fixed: each token keeps a fair share of the bounded log | [audit-log-eviction](bug-audit-log-eviction.md) |
| KB47 | fixed | [forged-backup](bug-forged-backup.md) |
| KB48 | fixed | [rekey-locks-out-node](bug-rekey-locks-out-node.md) |
| KB49 | impossible (by argument; not traced per seed) | [old-disks-beyond-k](bug-old-disks-beyond-k.md) |
| KB50 | fixed | [deletes-need-much-free-space](bug-deletes-need-much-free-space.md) |
| KB51 | fixed; an import is still refused | [majority-of-wrong-clocks](bug-majority-of-wrong-clocks.md) |
| KB52 | recover-without loses a running node's writes: fixed; the wait itself: impossible | [restart-stops-small-cluster](bug-restart-stops-small-cluster.md) |
| KB53 | fixed; open for a rotation or an election during the write | [large-write-needs-two-syncs](bug-large-write-needs-two-syncs.md), [rotation-exceeds-write-timeout](bug-rotation-exceeds-write-timeout.md) |
| KB54 | fixed | [token-tombstones](bug-token-tombstones.md) |
| KB55 | committed state: fixed; entries that no survivor knows to be committed: impossible, and their keys are listed | [reset-discards-minority-state](bug-reset-discards-minority-state.md), [reset-discards-undecided-entries](bug-reset-discards-undecided-entries.md), [lost-system-shard-has-no-reset](bug-lost-system-shard-has-no-reset.md) |
| KB56 | fixed | [down-hosts-fill-send-buffer](bug-down-hosts-fill-send-buffer.md) |
| KB57 | fixed | [ok-to-stop-is-no-lock](bug-ok-to-stop-is-no-lock.md) |
| KB58 | shown not to occur | [immediate-503-around-restarts](bug-immediate-503-around-restarts.md) |
| KB59 | open: A9 failed in one of three valid runs on 64 nodes | [overload-collapse](bug-overload-collapse.md) |
| KB60 | open: no miss on 24 nodes, and no valid run on 256 | [overload-collapse](bug-overload-collapse.md) |
| KB61 | open, with fewer misses | [overload-collapse](bug-overload-collapse.md) |
| KB62 | write results and budgets: fixed; unflushed records and stream buffers: open | [write-results-exceed-memory](bug-write-results-exceed-memory.md), [memory-budgets-exceed-limit](bug-memory-budgets-exceed-limit.md), [shard-state-ignores-memory-limit](bug-shard-state-ignores-memory-limit.md) |
| KB63 | the import finishes; its extra bytes: open | [import-on-saturated-disks](bug-import-on-saturated-disks.md) |
| KB64 | fixed | [token-tombstones](bug-token-tombstones.md) |
| KB65 | impossible: a bounded shard must refuse, or drop promised results; unchanged | [write-results-exceed-memory](bug-write-results-exceed-memory.md) |
| KB66 | fixed: every state has a way out. A failed restore still keeps the shards closed, by design | [repeated-restore-erases-writes](bug-repeated-restore-erases-writes.md) |
| KB67 | fixed in part; open without space for a second state, with a hung disk, for a non-member that is down during a drain, and for a lost value | [small-cluster-stops-rotating](bug-small-cluster-stops-rotating.md), [pause-stops-repairs](bug-pause-stops-repairs.md) |
| KB68 | fixed | [rekey-locks-out-node](bug-rekey-locks-out-node.md) |
| KB69 | fixed | [damaged-block-stops-node](bug-damaged-block-stops-node.md), [full-write-queue-stops-node](bug-full-write-queue-stops-node.md) |
| KB70 | shown not to occur (simulator, 256 and 1,024 nodes) | [equally-hot-keys](bug-equally-hot-keys.md) |
| KB71 | open (argued; no option built) | [blocked-placement-never-moves](bug-blocked-placement-never-moves.md) |
| KB72 | shown not to occur with killed processes | [slow-recovery-after-power-loss](bug-slow-recovery-after-power-loss.md) |
| KB73 | shown not to occur | [unhealthy-during-disk-stall](bug-unhealthy-during-disk-stall.md) |
| KB74 | fixed | [old-write-id-outcome](bug-old-write-id-outcome.md) |
| KB75 | fixed for an import with a result; impossible for a killed or cut-off one. Imports stay non-atomic, and backups are no snapshots, as documented | [import-undoes-later-write](bug-import-undoes-later-write.md) |
| KB76 | fixed | [missed-deletions](bug-missed-deletions.md) |
| KB77 | shown not to occur on idle cores | [burst-misses-with-one-node-down](bug-burst-misses-with-one-node-down.md) |
| KB78 | lockout; duration at 4096 nodes unmeasured: fixed | [rekey-locks-out-node](bug-rekey-locks-out-node.md) |
| KB79 | the alerts: fixed; Grafana, `LimitNOFILE` and the neighbor table: not verified | [alerts-miss-faults](bug-alerts-miss-faults.md) |
| KB80 | open; probably an overload of the machine | [untraced-read-misses](bug-untraced-read-misses.md) |
| KB81 | open; those scenarios [missed no read on 64 nodes](release-runs.md#the-final-runs), and were not repeated on 256 | [untraced-read-misses](bug-untraced-read-misses.md) |
| KB82 | fixed: one valid run has passed | [full-scale](full-scale.md) |
| KB83 | fixed, with one real run of `probing` | [member-inherits-slots](bug-member-inherits-slots.md) |
| KB84 | open (argued; no option built) | [blocked-placement-never-moves](bug-blocked-placement-never-moves.md) |
| KB85 | fixed | [large-write-needs-two-syncs](bug-large-write-needs-two-syncs.md) |
| KB86 | shown not to occur (error of the test) | [write-relay-hedges](bug-write-relay-hedges.md) |
| KB87 | fixed | [write-relay-hedges](bug-write-relay-hedges.md) |
| KB88 | open (argued; no option built) | [blocked-placement-never-moves](bug-blocked-placement-never-moves.md) |
| KB89 | fixed for the rate: the documents say 36.6, which the harness already gated. The 10 s window and the uncounted heartbeats and gossip remain. | [hot-shard](hot-shard.md) |
| KB90 | open; the cold start was not repeated | [hot-shard-outgrows-its-group](bug-hot-shard-outgrows-its-group.md) |
| KB91 | fixed | [hot-shard-outgrows-its-group](bug-hot-shard-outgrows-its-group.md) |
| KB92 | fixed | [breaker-opened-by-blocked-key](bug-breaker-opened-by-blocked-key.md) |
| KB93 | open: design limits, stated in docs/guarantees.md | [forwarding-budget](forwarding-budget.md), [listener-overload](listener-overload.md) |
| KB94 | fixed (slow clocks, `fetchSendsOnce`); outcomes without a time limit are impossible in bounded memory | [old-write-id-outcome](bug-old-write-id-outcome.md) |
| KB95 | fixed | [token-file-duplicates](bug-token-file-duplicates.md), [token-file-without-output-duplicates](bug-token-file-without-output-duplicates.md) |
| KB96 | open: the limits that the policy does not meet are expected failures | [loosened-tests](bug-loosened-tests.md), [slow-hedges-lengthen-tail](bug-slow-hedges-lengthen-tail.md) |
| KB97 | open: 1,480 ms is an expected failure; the slot counts stay | [loosened-tests](bug-loosened-tests.md) |
| KB98 | fixed | [large-write-needs-two-syncs](bug-large-write-needs-two-syncs.md) |
| KB99 | intended; a test shows that a read reaches 16 distinct nodes | [loosened-tests](bug-loosened-tests.md) |
| KB100 | intended; a test shows that a read reaches 16 distinct nodes | [loosened-tests](bug-loosened-tests.md) |
| KB101 | fixed: restored, or the replacement is named | [loosened-tests](bug-loosened-tests.md) |
| KB102 | fixed: restored, or the replacement is named | [loosened-tests](bug-loosened-tests.md) |
| KB103 | fixed: restored, or the replacement is named | [loosened-tests](bug-loosened-tests.md) |
| KB104 | fixed for the hidden collapse; open, not examined: the flood's rate, `density`, the final read at 80 ms, the 457 ms tolerance | [invalid-run-hides-collapse](bug-invalid-run-hides-collapse.md) |
| KB105 | fixed for roster changes, resets and damage | [operator-search](operator-search.md) |
| KB106 | shown to hide no failure at small sizes: TestSkewedReads and TestBulkWrites (128 nodes), TestScale (256, 1 full shard), TestMeasureReads (1,024) and TestMeasureCoverage (256) passed once. The last two only measure. They still need flags. Skips for the environment were not examined. |  |

## Later finds

| Find | State | File |
|---|---|---|
| environment/: admin_name_never_tries_second_address, admin_probe_repeats_slow_lookup, unwritable_audit_file_fails_admin_commands, expired_cross_certificate_reported_critical, small_path_mtu_reported_healthy | fixed | [connections-and-health-checks](connections-and-health-checks.md) |
| environment/mounted_cluster_file_blocks_rekey | fixed | [first-keys](first-keys.md) |
| Joining node blocks recovery | fixed: a cluster of one cannot grow | [first-node-serves-alone](bug-first-node-serves-alone.md) |
| Core lead: no member forwards a proposal | fixed (simulator only) | [proposer-cannot-reach-leader](bug-proposer-cannot-reach-leader.md) |
| The last misses of core/crash_restarts_outpace_rotation (both clients) | fixed | [discovery-waits-for-blocked-sample](bug-discovery-waits-for-blocked-sample.md) |
| Serving node never ready | intended cost, documented | [restarted-member-stays-inactive](bug-restarted-member-stays-inactive.md) |
| Early failure deletes checkpoint | fixed | [import-undoes-later-write](bug-import-undoes-later-write.md) |
| Floor catch up restarts run | fixed | [import-undoes-later-write](bug-import-undoes-later-write.md) |
| Later part forgets start | fixed | [import-undoes-later-write](bug-import-undoes-later-write.md) |
| Parts join unrelated import | fixed | [import-part-joins-other-input](bug-import-part-joins-other-input.md) |
| Refused import attempt overwrites write | fixed | [uncancelled-import-attempt](bug-uncancelled-import-attempt.md) |
| Unpaired surrogate in a JavaScript value | fixed | [unpaired-surrogate-value](bug-unpaired-surrogate-value.md) |
| Shared buffer in `getMany` | fixed | [shared-batch-buffer](bug-shared-batch-buffer.md) |
| `known_version` replaces `If-None-Match` | fixed | [known-version-replaces-condition](bug-known-version-replaces-condition.md) |
| A cut request ends a Go read | fixed | [truncated-request-ends-read](bug-truncated-request-ends-read.md) |
| Exit code and JSON of `put` | fixed | [write-command-output](bug-write-command-output.md) |
| Write id shared by colliding keys | fixed | [colliding-keys-share-write-id](bug-colliding-keys-share-write-id.md) |
| Slow node holds reader | fixed | [slow-node-holds-reader](bug-slow-node-holds-reader.md) |
| Concurrent uploads never hedge | fixed | [concurrent-uploads-never-hedge](bug-concurrent-uploads-never-hedge.md) |
| Getmany fails healthy shards | fixed | [getmany-fails-healthy-shards](bug-getmany-fails-healthy-shards.md) |
| Scan page exceeds transfer timeout | fixed | [scan-page-exceeds-transfer-timeout](bug-scan-page-exceeds-transfer-timeout.md) |
| Short timeout keeps blocked node | fixed | [short-timeout-keeps-blocked-node](bug-short-timeout-keeps-blocked-node.md) |
| Large batch never completes | fixed | [large-batch-never-completes](bug-large-batch-never-completes.md) |
| Download hedges starve read | fixed | [download-hedges-starve-read](bug-download-hedges-starve-read.md) |
| Offline period exhausts retries | fixed | [offline-period-exhausts-retries](bug-offline-period-exhausts-retries.md) |
| Refused upload is unknown | fixed (names the 401; stays `unknown` by design) | [refused-upload-hides-cause](bug-refused-upload-hides-cause.md) |
| Upload hedges starve write | fixed | [upload-hedges-starve-write](bug-upload-hedges-starve-write.md) |
| Status --check 0 with blocked peer TCP (no script) | fixed | [status-ignores-blocked-streams](bug-status-ignores-blocked-streams.md) |
| Status --check 0 while a shard refuses writes (no script) | fixed | [status-ignores-full-shard](bug-status-ignores-full-shard.md) |
| Stale roster write on removed nodes | fixed | [stale-roster-places-on-removed-nodes](bug-stale-roster-places-on-removed-nodes.md) |
| Stale worker relocates to removed nodes | fixed | [stale-roster-places-on-removed-nodes](bug-stale-roster-places-on-removed-nodes.md) |
| Cancel completes removal | fixed | [cancel-completes-removal](bug-cancel-completes-removal.md) |
| Ok-to-stop ignores uncounted pages | fixed | [uncounted-pages-pass-as-replicated](bug-uncounted-pages-pass-as-replicated.md) |
| Replace removes without successor | fixed | [replace-removes-without-successor](bug-replace-removes-without-successor.md) |
| Ok-to-stop skips down limit | fixed | [ok-to-stop-skips-down-limit](bug-ok-to-stop-skips-down-limit.md) |
| Parallel replacements lose majority, unstarted replacements lose values | fixed | [parallel-replacements](bug-parallel-replacements.md) |
| Bit correction invents value, unreadable sector stops node | fixed; open for a table's properties and footer, and for blocks with other records | [damaged-block-stops-node](bug-damaged-block-stops-node.md) |
| Damaged copy has no placeholder, damaged large value blocks reads | fixed | [damaged-block-stops-node](bug-damaged-block-stops-node.md) |
| Upgraded tokens escape offboard | fixed | [upgraded-tokens-escape-offboard](bug-upgraded-tokens-escape-offboard.md) |
| Secret as --holder | fixed | [secret-in-audit-log](bug-secret-in-audit-log.md) |
| Restore cannot delete on full disks | fixed | [deletes-need-much-free-space](bug-deletes-need-much-free-space.md) |
| Lasting write collapse | fixed in the simulator under a constant load; not measured on real nodes | [write-collapse-outlasts-overload](bug-write-collapse-outlasts-overload.md) |
| Seal with a stale catalog | fixed | [seal-lowers-roster-version](bug-seal-lowers-roster-version.md) |
| Concurrent restores mix backups | fixed | [concurrent-restores-mix-backups](bug-concurrent-restores-mix-backups.md) |
| Stale, overlapping and delayed requests of a restore | fixed | [repeated-restore-erases-writes](bug-repeated-restore-erases-writes.md) |
| Rewrite without id stores nothing | fixed | [identical-write-keeps-lost-copies](bug-identical-write-keeps-lost-copies.md) |
| New import keeps old start | fixed | [failed-import-lends-start](bug-failed-import-lends-start.md) |
| Eviction of the parts' shared record | fixed | [eviction-loses-import-start](bug-eviction-loses-import-start.md) |
| Import tombstones across a reset | shown not to occur, with correct client clocks | [reset-forgets-earlier-requests](bug-reset-forgets-earlier-requests.md) |
| A part or a write without an ID across a reset | fixed | [reset-forgets-earlier-requests](bug-reset-forgets-earlier-requests.md) |
| `ErrImportUnsettled` after a short deadline | fixed | [import-deadline-skips-cleanup](bug-import-deadline-skips-cleanup.md) |
| `import -` ignores SIGTERM | fixed | [idle-input-ignores-signal](bug-idle-input-ignores-signal.md) |
| Overlapping `backup create` | fixed | [older-backup-replaces-newer](bug-older-backup-replaces-newer.md) |
| Failed old id expires at once | fixed | [old-write-id-outcome](bug-old-write-id-outcome.md) |
| A lost 412 | fixed | [resolved-conflict-has-no-reason](bug-resolved-conflict-has-no-reason.md) |
| A restore onto full disks | fixed | [restore-closes-full-cluster](bug-restore-closes-full-cluster.md) |
| Unstarted nodes in the lease and the fence | fixed | [unstarted-nodes-count-for-lease](bug-unstarted-nodes-count-for-lease.md) |
| Restore stops at lost page | fixed | [restore-stops-at-lost-page](bug-restore-stops-at-lost-page.md) |
| Listed copy is deleted | fixed | [put-deletes-listed-copy](bug-put-deletes-listed-copy.md) |
| Ok-to-stop ignores zones | fixed | [ok-to-stop-ignores-zones](bug-ok-to-stop-ignores-zones.md) |
| Blocked key refuses healthy writes | fixed | [blocked-write-reduces-window](bug-blocked-write-reduces-window.md) |
| Restart loses deletions of full cluster | fixed | [restart-loses-deletions](bug-restart-loses-deletions.md), [level-zero-exceeds-reserve](bug-level-zero-exceeds-reserve.md) |
| TestRollingRestartMissesNoRead | fixed | [copy-count-hides-missing-quorum](bug-copy-count-hides-missing-quorum.md) |
| Code review: outdated copy count | fixed | [outdated-copy-count-passes](bug-outdated-copy-count-passes.md) |
| Code review: refused start | fixed | [refused-start-deletes-log](bug-refused-start-deletes-log.md) |
| Code review: imports into a diverged shard | fixed | [diverged-shard-accepts-imports](bug-diverged-shard-accepts-imports.md) |
| Token file repetition deletes output | fixed | [token-file-repetition-deletes-output](bug-token-file-repetition-deletes-output.md) |
| Rekeyed removed key is accepted | fixed | [removed-key-accepted](bug-removed-key-accepted.md) |
| A key from between two replacements (new, no script) | fixed | [intermediate-key-accepted](bug-intermediate-key-accepted.md) |
| An action without a ticket that a proxy delays | fixed | [delayed-action-without-ticket](bug-delayed-action-without-ticket.md) |
| Reset keeps stale state | fixed | [reset-undoes-completed-restore](bug-reset-undoes-completed-restore.md) |
| Stale survivor overrides backup; reset ignores old backup | fixed | [reset-prefers-stale-state-to-old-backup](bug-reset-prefers-stale-state-to-old-backup.md) |
| A repeated reset ignores other survivors | fixed | [repeated-reset-ignores-other-survivors](bug-repeated-reset-ignores-other-survivors.md) |
| Dead holders block restore | fixed | [dead-holders-block-restore](bug-dead-holders-block-restore.md) |
| Slow link blocks restore | fixed | [slow-links-block-shard-restore](bug-slow-links-block-shard-restore.md) |
| A reset loses writes from the time of the backup | fixed | [reset-loses-writes-during-backup](bug-reset-loses-writes-during-backup.md) |
| Stored descendants of a renamed token | fixed | [renamed-token-keeps-stored-descendants](bug-renamed-token-keeps-stored-descendants.md) |
| A small disk that an earlier release has filled | did not occur in three upgrades | [level-zero-exceeds-reserve](bug-level-zero-exceeds-reserve.md) |
| A member that lags at a rotation | fixed | [member-lags-across-rotation](bug-member-lags-across-rotation.md) |
| A reset loses an import that the backup has | fixed | [import-keeps-version-counter](bug-import-keeps-version-counter.md) |
| An abandoned address change blocks a restart of all nodes | fixed | [abandoned-move-blocks-restart](bug-abandoned-move-blocks-restart.md) |
| From 32 shards on, a backup did not replace its predecessor | fixed | [backup-summary-exceeds-tail](bug-backup-summary-exceeds-tail.md) |
| On busy machines, reads of a blocked key made a node refuse other reads | open, in whole or in part | [blocked-key-fills-read-limit](bug-blocked-key-fills-read-limit.md) |
| One broken link to the small zone stopped a shard's writes | fixed | [broken-link-stops-zone-writes](bug-broken-link-stops-zone-writes.md) |
| Any administrator token could starve changes to the cluster | fixed | [catalog-update-starved](bug-catalog-update-starved.md) |
| After a restore had undone an import, its checkpoint still passed as complete | fixed | [complete-checkpoint-survives-restore](bug-complete-checkpoint-survives-restore.md) |
| Concurrent token creations blocked every action | fixed | [concurrent-creations-fill-catalog](bug-concurrent-creations-fill-catalog.md) |
| A fast clock at `cluster init` expired every write | fixed | [creation-clock-expires-writes](bug-creation-clock-expires-writes.md) |
| Reads timed out for up to 20 s after a NAT lost its state | fixed | [dead-idle-connections](bug-dead-idle-connections.md) |
| A large write aborted its healthy hedge | fixed | [exclusive-upload-keeps-slow-node](bug-exclusive-upload-keeps-slow-node.md) |
| A token with an expiry could not salvage a restarted survivor | fixed | [expiring-token-blocks-salvage](bug-expiring-token-blocks-salvage.md) |
| A part that fails while closing may count as complete | fixed | [failed-last-part-ends-import](bug-failed-last-part-ends-import.md) |
| A large fetch hedged into its own full link | fixed | [fetch-hedges-into-full-link](bug-fetch-hedges-into-full-link.md) |
| The upgrade refused a directory that still had its first log | fixed | [first-log-counts-as-damaged](bug-first-log-counts-as-damaged.md) |
| Flushes starved a relocation that took over 30 s | fixed | [flushes-starve-slow-relocation](bug-flushes-starve-slow-relocation.md) |
| Full disks in the small zone stopped every delete | open, in whole or in part | [full-zone-refuses-deletes](bug-full-zone-refuses-deletes.md) |
| Revocations by holder can overfill the catalog | fixed | [holder-tombstones-fill-catalog](bug-holder-tombstones-fill-catalog.md) |
| A repeated write without an ID failed while its page was blocked | fixed | [identical-write-needs-blocked-page](bug-identical-write-needs-blocked-page.md) |
| Repeated writes without an ID stopped the relocation of their page | fixed | [identical-writes-starve-swaps](bug-identical-writes-starve-swaps.md) |
| The Go client's import read the caller's buffer after it had returned | fixed | [import-reads-buffer-after-return](bug-import-reads-buffer-after-return.md) |
| Closing a decoded import run did nothing, and succeeded | fixed | [import-run-without-shards](bug-import-run-without-shards.md) |
| On a slow uplink, an import or a restore stored nothing | fixed | [import-slow-uplink](bug-import-slow-uplink.md) |
| A killed part blocked the divided imports of other files | fixed | [killed-part-blocks-other-imports](bug-killed-part-blocks-other-imports.md) |
| A kill during a start left an intact directory that was refused | fixed | [killed-start-is-refused](bug-killed-start-is-refused.md) |
| A write that a restore had erased was reported as saved | fixed | [late-result-survives-restore](bug-late-result-survives-restore.md) |
| A brief jump of the clocks stopped all writes | fixed | [late-results-disable-floor-limit](bug-late-results-disable-floor-limit.md) |
| Behind a load balancer, one blocked node failed a busy client's reads | fixed | [losing-attempts-fill-connections](bug-losing-attempts-fill-connections.md) |
| `node remove --lost-shard` removed running nodes without their data | fixed | [lost-shard-removes-running-nodes](bug-lost-shard-removes-running-nodes.md) |
| A moved node restarted at its old address | fixed | [moved-node-forgets-addresses](bug-moved-node-forgets-addresses.md) |
| `ok-to-stop` counted a node without peer TCP as healthy | fixed | [ok-to-stop-ignores-blocked-tcp](bug-ok-to-stop-ignores-blocked-tcp.md) |
| `ok-to-stop --wait` probed the nodes of an old roster | fixed | [ok-to-stop-waits-on-old-roster](bug-ok-to-stop-waits-on-old-roster.md) |
| A reset with a recent backup of an earlier release discarded a newer state | fixed | [old-backup-discards-survivor-state](bug-old-backup-discards-survivor-state.md) |
| A recent fallback of an earlier release replaced the survivors' newer state | fixed | [old-fallback-discards-survivor-state](bug-old-fallback-discards-survivor-state.md) |
| A read through one URL made only 5 attempts in 2 s | fixed | [one-url-makes-few-attempts](bug-one-url-makes-few-attempts.md) |
| An export of large values fails on a slow link | fixed | [parallel-scans-share-slow-link](bug-parallel-scans-share-slow-link.md) |
| A refused restore aborted a running one with `--overwrite` | fixed | [refused-restore-aborts-running-restore](bug-refused-restore-aborts-running-restore.md) |
| A relocation under fast clocks stalled, or moved nothing | fixed | [relocation-depends-on-clocks](bug-relocation-depends-on-clocks.md) |
| `relocation start --wait` trusted a member with old settings | fixed | [relocation-wait-trusts-stale-member](bug-relocation-wait-trusts-stale-member.md) |
| A repeated delete without an ID returned a version below an earlier write's | fixed | [repeated-delete-returns-old-version](bug-repeated-delete-returns-old-version.md) |
| A repeated `node remove` failed after the removal | fixed | [repeated-removal-fails](bug-repeated-removal-fails.md) |
| A refused repetition of a restore left the cluster closed | fixed | [repeated-restore-stays-closed](bug-repeated-restore-stays-closed.md) |
| A token grew with each replacement | fixed | [replaced-token-grows](bug-replaced-token-grows.md) |
| `node replace` refused a new machine with the old public URL | fixed | [replacement-with-old-url](bug-replacement-with-old-url.md) |
| Token replacements could block every action | fixed | [replacements-block-audit](bug-replacements-block-audit.md) |
| A restoring shard reported a write as failed that the lost group saved | fixed | [reset-group-fails-saved-write](bug-reset-group-fails-saved-write.md) |
| A reset shard refused every write without an ID | fixed | [reset-refuses-plain-writes](bug-reset-refuses-plain-writes.md) |
| A resumed restore failed at a lost value | fixed | [resumed-restore-reads-lost-value](bug-resumed-restore-reads-lost-value.md) |
| `status` missed that no group can rotate | fixed | [rotation-obstacle-miscounted](bug-rotation-obstacle-miscounted.md) |
| A salvage counted a key twice | fixed | [salvage-counts-repeated-keys](bug-salvage-counts-repeated-keys.md) |
| A salvage omitted the survivors that its node's roster lacked | fixed | [salvage-ignores-added-survivors](bug-salvage-ignores-added-survivors.md) |
| A node at a stopped node's address could not be corrected | fixed | [shared-address-blocks-correction](bug-shared-address-blocks-correction.md) |
| A dead node counted as running while its replacement had its public URL | fixed | [shared-url-marks-lost-node-running](bug-shared-url-marks-lost-node-running.md) |
| A slow node reported its peer TCP as blocked | fixed | [slow-node-reports-blocked-tcp](bug-slow-node-reports-blocked-tcp.md) |
| A shard that was lost during a rotation could not be restored | fixed | [stateless-successor-refuses-reset](bug-stateless-successor-refuses-reset.md) |
| A torn log of format 1 or 2 was refused | open, in whole or in part | [torn-log-blocks-upgrade](bug-torn-log-blocks-upgrade.md) |
| Revoking a token that was renamed twice missed its children | fixed | [twice-renamed-token-keeps-descendants](bug-twice-renamed-token-keeps-descendants.md) |
| Unavailable shards used up the time of `status` | fixed | [unavailable-shards-delay-status](bug-unavailable-shards-delay-status.md) |
| Revoking a replaced unnamed token missed its predecessor's children | fixed | [unnamed-predecessor-keeps-descendants](bug-unnamed-predecessor-keeps-descendants.md) |
| An upgrade kept a reset group from installing its source | fixed | [upgrade-interrupts-reset](bug-upgrade-interrupts-reset.md) |
| A part that timed out at its end undid writes when it was repeated | fixed | [waiting-part-counts-as-complete](bug-waiting-part-counts-as-complete.md) |
| Values written during a clock correction escaped `exposure` | fixed | [write-during-clock-correction](bug-write-during-clock-correction.md) |
| A process could not write after its fast clock was corrected | fixed | [write-ids-keep-fast-clock](bug-write-ids-keep-fast-clock.md) |
| One blocked node behind a load balancer almost stopped an import | fixed | [blocked-node-collapses-import-window](bug-blocked-node-collapses-import-window.md) |
| On slow disks, a candidate discarded the votes that it was about to get | fixed | [candidate-discards-slow-votes](bug-candidate-discards-slow-votes.md) |
| After an outage, the result of a retried write expired within a minute | fixed | [catch-up-expires-new-result](bug-catch-up-expires-new-result.md) |
| The checkpoint of an unread file was accepted for any other | fixed | [checkpoint-accepts-other-file](bug-checkpoint-accepts-other-file.md) |
| A brief jump of the clocks during writes without an ID stopped all writes | open, in whole or in part | [clock-jump-with-derived-ids](bug-clock-jump-with-derived-ids.md) |
| Objects were deleted while the only state outside a zone referred to them | fixed | [deletion-precedes-zone-confirmation](bug-deletion-precedes-zone-confirmation.md) |
| A half-full shard did not resolve an old write ID | fixed | [resolve-refused-in-half-full-shard](bug-resolve-refused-in-half-full-shard.md) |
| A PUT without an ID was acknowledged with another request's result | fixed | [derived-id-collision](bug-derived-id-collision.md) |
| `token revoke ID` missed a descendant after the ID's tombstone was dropped | fixed | [dropped-tombstone-hides-descendant](bug-dropped-tombstone-hides-descendant.md) |
| A cluster that was created with a fast clock refused restores | fixed | [fast-creation-clock-refuses-restores](bug-fast-creation-clock-refuses-restores.md) |
| A writer whose clock is ahead needs the system shard | open, in whole or in part | [fast-writer-needs-system-shard](bug-fast-writer-needs-system-shard.md) |
| Frequent maintenance requests starved `offboard` and `rotate` | fixed | [frequent-requests-starve-rotation](bug-frequent-requests-starve-rotation.md) |
| A drain stopped rotation if a remaining node was nearly full and in no group | fixed | [full-non-member-stops-drain](bug-full-non-member-stops-drain.md) |
| One result from the far future made each import block its shard | fixed | [future-result-stalls-imports](bug-future-result-stalls-imports.md) |
| A group kept half of its members in one zone after the other nodes had returned | open, in whole or in part | [half-of-group-in-one-zone](bug-half-of-group-in-one-zone.md) |
| Restarts just after the loss of a zone stop a shard | open, in whole or in part | [restarts-after-zone-loss](bug-restarts-after-zone-loss.md) |
| Hedges waited for the connections that their first attempts held | open, in whole or in part | [hedges-wait-for-connections](bug-hedges-wait-for-connections.md) |
| A saved write of a kept key resolved as `expired` | fixed | [kept-key-write-resolves-as-expired](bug-kept-key-write-resolves-as-expired.md) |
| A killed backup left its temporary file | fixed | [killed-backup-leaves-file](bug-killed-backup-leaves-file.md) |
| A late duplicate of a part left its start for the next import | fixed | [late-part-revives-old-start](bug-late-part-revives-old-start.md) |
| Long Unicode names made `offboard` time out | fixed | [long-names-block-offboard](bug-long-names-block-offboard.md) |
| On a slow uplink, concurrent writes failed because of their own hedges | fixed | [medium-upload-hedges-starve-writes](bug-medium-upload-hedges-starve-writes.md) |
| An approved stop left a group no member in a second zone | fixed | [ok-to-stop-ignores-group-zones](bug-ok-to-stop-ignores-group-zones.md) |
| A probe that another node answered misled two safety checks | fixed | [probe-answered-by-other-node](bug-probe-answered-by-other-node.md) |
| Behind a load balancer, probes kept two lost uploads until the timeout | open, in whole or in part | [probes-keep-lost-uploads](bug-probes-keep-lost-uploads.md) |
| A rate-limited import uploaded its file 150 times | fixed | [rate-limited-import-resends-bodies](bug-rate-limited-import-resends-bodies.md) |
| Two permanent refusals did not say how to continue | fixed | [refusal-without-advice](bug-refusal-without-advice.md) |
| A part that a restore refused while reading dropped its import's start | fixed | [refused-reading-part-drops-start](bug-refused-reading-part-drops-start.md) |
| `--reimport` took the start of an earlier import's duplicate part | fixed | [reimport-takes-duplicate-start](bug-reimport-takes-duplicate-start.md) |
| `node remove` counted a node without peer TCP as usable | fixed | [removal-ignores-blocked-tcp](bug-removal-ignores-blocked-tcp.md) |
| `node remove` removed the last running node of the second zone | fixed | [removal-leaves-one-usable-zone](bug-removal-leaves-one-usable-zone.md) |
| A repeated delete of an unchanged key got 428 | fixed | [repeated-delete-gets-428](bug-repeated-delete-gets-428.md) |
| A replacement without its zone stopped all writes | fixed | [replacement-creates-second-zone](bug-replacement-creates-second-zone.md) |
| The status was healthy while a rolled-back node lacked a listed copy | fixed | [report-misses-late-reference](bug-report-misses-late-reference.md) |
| A group that was drawn before many joins could not be reset | open, in whole or in part | [reset-refused-after-joins](bug-reset-refused-after-joins.md) |
| A restore closed every shard although the second zone had no peer TCP | fixed | [restore-probe-misses-blocked-tcp](bug-restore-probe-misses-blocked-tcp.md) |
| A resumed token file activated secrets that a former operator knew | fixed | [resumed-token-file-activates-known-secrets](bug-resumed-token-file-activates-known-secrets.md) |
| `token revoke ID` missed descendants that no stored token linked to it | fixed | [revocation-misses-untraced-descendants](bug-revocation-misses-untraced-descendants.md) |
| A rolling reboot hid a backward clock step | fixed | [rolling-reboot-hides-clock-step](bug-rolling-reboot-hides-clock-step.md) |
| `relocation start --wait` succeeded although a clock step had hidden the data | fixed | [relocation-wait-trusts-times](bug-relocation-wait-trusts-times.md) |
| A joined node refused its data directory from before its first start | fixed | [unopened-directory-refused](bug-unopened-directory-refused.md) |
| An election after a backward clock step delays the periodic scan | open, in whole or in part | [election-delays-scan](bug-election-delays-scan.md) |
| A refill of small values needs peer TCP | fixed | [large-inventory-needs-tcp](bug-large-inventory-needs-tcp.md) |
| A restart after a refill forgot the ranges to repeat | fixed | [restart-forgets-refill-repeat](bug-restart-forgets-refill-repeat.md) |
| Reads of a lost shard spend the retries of other reads | fixed | [lost-shard-spends-retries](bug-lost-shard-spends-retries.md) |
| A throttled read does not hedge | open, in whole or in part | [throttled-read-does-not-hedge](bug-throttled-read-does-not-hedge.md) |
| The periodic scan of an idle shard was slower than its period | fixed | [scan-credit-lost](bug-scan-credit-lost.md) |
| A salvage with a large fallback could not succeed | fixed | [salvage-proof-expires-during-fallback](bug-salvage-proof-expires-during-fallback.md) |
| A few seeds fail the coverage check because they store no object | fixed (a false alarm of the simulator) | [seed-has-nothing-to-relocate](bug-seed-has-nothing-to-relocate.md) |
| On saturated processors, settlements kept repeating their copies | fixed | [settlement-repeats-every-copy](bug-settlement-repeats-every-copy.md) |
| A slow node held a read of up to 32 KiB | fixed | [slow-node-holds-medium-read](bug-slow-node-holds-medium-read.md) |
| A slow node held concurrent reads for 4 s | fixed | [slow-node-holds-concurrent-reads](bug-slow-node-holds-concurrent-reads.md) |
| A read fails if its hedge reaches a second slow node | fixed | [second-slow-node-ends-hedging](bug-second-slow-node-ends-hedging.md) |
| Saturated nodes got more hedges | fixed | [saturated-nodes-get-more-hedges](bug-saturated-nodes-get-more-hedges.md) |
| The JavaScript client hedged too early after a probe | fixed | [js-hedges-early-after-probe](bug-js-hedges-early-after-probe.md) |
| Node.js kept downloading after an abort | fixed | [node-ignores-abort-after-gc](bug-node-ignores-abort-after-gc.md) |
| A lost probe delays the hedge of a slow download | fixed | [lost-link-probe-delays-read](bug-lost-link-probe-delays-read.md) |
| Hedges of concurrent calls fill the client's slow link | open, in whole or in part | [own-hedges-fill-slow-link](bug-own-hedges-fill-slow-link.md) |
| A block on slow machines starts a storm of refusals and retries | open, in whole or in part | [retry-storm-on-slow-machines](bug-retry-storm-on-slow-machines.md) |
| Browsers behind one full link take it for an outage | open, in whole or in part | [browsers-fill-shared-link](bug-browsers-fill-shared-link.md) |
| A periodic gap in the survey gauges kept alerts pending | fixed | [survey-gap-silences-alerts](bug-survey-gap-silences-alerts.md) |
| An interrupted part took the start of its import with it | fixed | [terminated-reading-part-loses-start](bug-terminated-reading-part-loses-start.md) |
| A restore that could not print its result was repeated | fixed | [unprinted-result-repeats-restore](bug-unprinted-result-repeats-restore.md) |
| An import that could not print its result lost its checkpoint | fixed | [unprinted-result-restarts-import](bug-unprinted-result-restarts-import.md) |
| A minority's wrong clock applied a write without an ID twice | fixed | [unverified-clock-repeats-write](bug-unverified-clock-repeats-write.md) |
| A refused part gave false advice after a restore | fixed | [prepared-import-survives-restore](bug-prepared-import-survives-restore.md) |
| A refused file without a final newline failed the next divided import | fixed | [refused-file-fails-unrelated-import](bug-refused-file-fails-unrelated-import.md) |
| 64 divided imports with rejected lines blocked a token's next one | fixed | [rejected-lines-block-divided-imports](bug-rejected-lines-block-divided-imports.md) |
| A repeated part with `--reimport` overwrote acknowledged writes | fixed | [repeated-reimport-overwrites-writes](bug-repeated-reimport-overwrites-writes.md) |
| A backup failed when a write ID floor advanced | fixed | [backup-fails-when-floor-advances](bug-backup-fails-when-floor-advances.md) |
| A backup failed with umask 177 | fixed | [backup-fails-with-umask-177](bug-backup-fails-with-umask-177.md) |
| Readers of a blocked page raised the overload signal | fixed | [blocked-page-signals-overload](bug-blocked-page-signals-overload.md) |
| A restart lost the deletions that waited for a zone confirmation | open, in whole or in part | [restart-loses-zone-deletions](bug-restart-loses-zone-deletions.md) |
| A resumed token file activated secrets that a second operator had read | fixed | [second-operator-knows-secrets](bug-second-operator-knows-secrets.md) |
| A failed part joined an import that had refused it | fixed | [abort-joins-prepared-import](bug-abort-joins-prepared-import.md) |
| A part whose input failed within 4 KiB lost its start | fixed | [short-input-loses-start](bug-short-input-loses-start.md) |
| A part that was refused for an assumed start counted as complete | fixed by [named imports](named-imports.md) | [unconfirmed-refusal-ends-import](bug-unconfirmed-refusal-ends-import.md) |
| The part of a new import succeeded as a duplicate | fixed | [late-part-succeeds-as-duplicate](bug-late-part-succeeds-as-duplicate.md) |
| A full table evicted the start of a stopped part | fixed | [eviction-loses-import-start](bug-eviction-loses-import-start.md) |
| A part that read an unfinished export lost its start | fixed | [short-input-loses-start](bug-short-input-loses-start.md) |
| The end of an import dropped the start of a stopped reimport | fixed | [reimport-takes-duplicate-start](bug-reimport-takes-duplicate-start.md) |
| A delayed completion let the repetition of a late part overwrite writes | fixed | [delayed-completion-drops-start](bug-delayed-completion-drops-start.md) |
| A part whose run was evicted succeeded without ending its import | fixed by [named imports](named-imports.md) | [evicted-part-is-not-counted](bug-evicted-part-is-not-counted.md) |
| An import succeeded after a reset had discarded its keys | fixed | [import-succeeds-after-reset](bug-import-succeeds-after-reset.md) |
| `import` refuses the complete export of no keys | open | [empty-export-is-refused](bug-empty-export-is-refused.md) |
| A restore recorded that it had stored every key after a reset had discarded some | fixed | [running-restore-misses-reset](bug-running-restore-misses-reset.md) |
| No backup could be made while the second zone was down | fixed | [backup-fails-without-second-zone](bug-backup-fails-without-second-zone.md) |
| A backup without `shard_versions` replaced the only usable fallback | fixed | [backup-replaces-usable-fallback](bug-backup-replaces-usable-fallback.md) |
| `offboard` succeeded although an added node had its old key | fixed | [offboard-misses-added-node](bug-offboard-misses-added-node.md) |
| `offboard` succeeded although a replacement node had its old key | fixed | [offboard-misses-replaced-node](bug-offboard-misses-replaced-node.md) |
| A removed checkpoint returned after a power loss | fixed | [checkpoint-survives-removal](bug-checkpoint-survives-removal.md) |
| After a backup, a repeated PUT without an ID gets 428 | fixed | [backup-refuses-repeated-put](bug-backup-refuses-repeated-put.md) |
| A removal left all copies of a value in one zone | fixed | [removal-leaves-copies-in-one-zone](bug-removal-leaves-copies-in-one-zone.md) |
| Two concurrent removals drained the last running nodes of a zone | fixed | [concurrent-removals-stop-writes](bug-concurrent-removals-stop-writes.md) |
| `node remove` ignored a reserved stop | fixed | [removal-ignores-reserved-stop](bug-removal-ignores-reserved-stop.md) |
| Blocked TCP between zones was reported as healthy | fixed | [tcp-block-between-zones](bug-tcp-block-between-zones.md) |
| The syncs of a hot shard's replicas filled one member's link | fixed | [replica-syncs-fill-member-link](bug-replica-syncs-fill-member-link.md) |
| A replacement and an approved stop together took two of three nodes | fixed | [replacement-races-stop-approval](bug-replacement-races-stop-approval.md) |
| New nodes without TCP to the old ones joined | open, in whole or in part | [nodes-join-without-tcp](bug-nodes-join-without-tcp.md) |
| Unstarted nodes left gaps in the survey gauges | fixed | [joining-nodes-silence-survey](bug-joining-nodes-silence-survey.md) |
| A member that was down during two rotations never got the state | fixed | [install-and-precopy-cancel-each-other](bug-install-and-precopy-cancel-each-other.md) |
| Intact disks refilled after a proposal had timed out | fixed | [intact-disks-refill](bug-intact-disks-refill.md) |
| A rejected proposal dropped the receipts of other writes | fixed | [rejected-proposal-drops-receipts](bug-rejected-proposal-drops-receipts.md) |
| A slow or distant link counted as blocked TCP | fixed | [slow-link-counts-as-blocked-tcp](bug-slow-link-counts-as-blocked-tcp.md) |
| Scrapes sustained an outage after a partition | fixed | [scrapes-sustain-outage](bug-scrapes-sustain-outage.md) |
| One stall near the capacity started a series of elections | fixed | [repeated-proposals-saturate-leader](bug-repeated-proposals-saturate-leader.md) |
| A slow commit repeated each step of the write ID floor | fixed | [write-id-floor-step-repeated](bug-write-id-floor-step-repeated.md) |
| A path that dropped full-size TCP segments counted as healthy | fixed | [large-packets-dropped](bug-large-packets-dropped.md) |
| A distant member counts as inactive | fixed | [distant-member-counts-as-inactive](bug-distant-member-counts-as-inactive.md) |
| Probing by packet loss finds a group that spans sites | fixed | [probing-across-sites](bug-probing-across-sites.md) |
| Probing by a small delay finds a group | open | [probing-by-delay](bug-probing-by-delay.md) |
| The health check on a node warns behind a load balancer | fixed | [check-on-node-behind-balancer](bug-check-on-node-behind-balancer.md) |
| A part of another file made the next import of a file need `--reimport` | fixed | [unrelated-import-blocks-next-import](bug-unrelated-import-blocks-next-import.md) |
| A node that was cut off reported its shards as down | fixed | [hot-shard-relays](hot-shard-relays.md#what-failed) |
| A flood that moves between key ranges exceeds the load ratio | open, in whole or in part | [moving-hot-range](bug-moving-hot-range.md) |
| The onset of a hot shard exceeds the load ratio at one member | open, in whole or in part | [hot-shard-onset-loads-one-member](bug-hot-shard-onset-loads-one-member.md) |
| A shard with most reads and writes exceeds the load ratio under a block | fixed | [hot-writes-exceed-load-ratio](bug-hot-writes-exceed-load-ratio.md) |
| Reads waited for the syncs of undecided writes and seals | fixed, unless the leader is silent too | [slow-disks](slow-disks.md) |
| Repeated recoveries prevented an election on slow disks | fixed | [repeated-recoveries-prevent-election](bug-repeated-recoveries-prevent-election.md) |
| A reset fell back to the backup after a rotation among the lost nodes | fixed | [reset-after-rotation-among-lost-nodes](bug-reset-after-rotation-among-lost-nodes.md) |
| A node's slow clock delayed every later restore of a shard | fixed | [slow-clock-records-lead](bug-slow-clock-records-lead.md) |
| A node's fast clock let a write take effect twice across a reset | fixed | [fast-clock-hides-lead](bug-fast-clock-hides-lead.md) |
| After the loss of a leader, reads of its last writes wait for slow syncs | open | [silent-leader-on-slow-disks](bug-silent-leader-on-slow-disks.md) |
| An added node's old key is accepted until it runs | fixed from format 8 on | [added-node-has-old-key](bug-added-node-has-old-key.md) |
| Restarts on slow disks stop the rotation | open | [restarts-on-slow-disks-stop-rotation](bug-restarts-on-slow-disks-stop-rotation.md) |
| A resolution at a token's quota fails other tokens' old writes | open | [resolution-fails-other-tokens-writes](bug-resolution-fails-other-tokens-writes.md) |
| A dropped administrative request waits for its timeout | fixed | [dropped-admin-request-waits](bug-dropped-admin-request-waits.md) |
| `status` named no cause for a shard without a lease | fixed | [missing-lease-has-no-diagnosis](bug-missing-lease-has-no-diagnosis.md) |
| `cluster retire` accepted a successor that lacked writes | fixed | [retirement-loses-writes](bug-retirement-loses-writes.md) |
| A node that missed the retirement served stale keys | fixed | [retired-cluster-serves-stale-keys](bug-retired-cluster-serves-stale-keys.md) |
| A create-only token can create a deleted key again | open, in whole or in part | [create-only-revives-deleted-key](bug-create-only-revives-deleted-key.md) |
| A flood alone fired `ShiftkvReadsFailing` | fixed | [flood-fires-read-alert](bug-flood-fires-read-alert.md) |
| A final token import kept a token that an earlier import had revived | fixed | [final-import-keeps-revoked-token](bug-final-import-keeps-revoked-token.md) |
| A Raft message of a negative type made a node panic | fixed | [negative-raft-type](bug-negative-raft-type.md) |
| After the loss of a distant zone, reads of its last writes wait for an election | fixed | [reads-wait-for-distant-election](bug-reads-wait-for-distant-election.md) |
| Writes are slow for seconds after one of two zones returns | fixed | [slow-writes-after-second-zone-returns](bug-slow-writes-after-second-zone-returns.md) |
| One client, or the onset of congestion, stops the first reads of all followers of a node | fixed | [watch-read-budget-debt](bug-watch-read-budget-debt.md) |
| Slow followers of one address end the fast followers of another | fixed | [watch-event-payer](bug-watch-event-payer.md) |
| One address's many followers of a large value delay another's | fixed | [watch-turns-by-stream](bug-watch-turns-by-stream.md) |
| A flood of HTTP/2 watches closed other clients' connections | fixed | [flood-closes-other-http2-connections](bug-flood-closes-other-http2-connections.md) |
| Clients that do not read fill the kernel's memory beyond `memory_limit` | open | [unsent-bytes-outside-memory-limit](bug-unsent-bytes-outside-memory-limit.md) |
| A flood of HTTP/2 streams can exceed `memory_limit` | open | [http2-streams-exceed-memory-limit](bug-http2-streams-exceed-memory-limit.md) |
| One slow probe keeps a client in a far zone | fixed | [one-probe-hides-near-zone](bug-one-probe-hides-near-zone.md) |
| W3 is missed when half of the followers of 128 nodes on one machine reconnect at once | mitigated, not measured again | [watch-clients](watch-clients.md#runs) |
| A change had the time of a leader's wrong clock | fixed | [change-has-wrong-clock](bug-change-has-wrong-clock.md) |
| An undo reported success while the thief was still writing | fixed | [undo-misses-racing-thief](bug-undo-misses-racing-thief.md) |
| An undo revived a key that its owner had deleted | fixed | [undo-reverts-identical-write](bug-undo-reverts-identical-write.md) |
| Maintenance traffic exceeds the limit of A6 | open | [maintenance-exceeds-limit](bug-maintenance-exceeds-limit.md) |
| A relayout did not move the change feed | fixed | [feed-stays-at-known-holders](bug-feed-stays-at-known-holders.md) |
| A batch stops the last reachable holders while nodes are absent | fixed from format 8 on | [batch-stops-last-copies](bug-batch-stops-last-copies.md) |

## Finds since baf784b5

"Open" means that the README or docs/known-issues.md has a row for the bug or for a remainder of it.

| Find | State | File |
|---|---|---|
| A shard closes again after its divergence was acknowledged | open | [acknowledged-shard-closes-again](bug-acknowledged-shard-closes-again.md) |
| A watch was current before an added key's state | fixed | [added-key-is-current](bug-added-key-is-current.md) |
| A restore that added `--overwrite` restored nothing | fixed | [added-overwrite-restores-nothing](bug-added-overwrite-restores-nothing.md) |
| One administrative request exceeded `memory_limit` | fixed | [admin-request-exceeds-memory-limit](bug-admin-request-exceeds-memory-limit.md) |
| A restore counted its age from an ended job, or from a wrong clock | fixed | [age-of-ended-job](bug-age-of-ended-job.md) |
| `ok-to-stop` counted damaged copies | fixed | [approval-counts-damaged-copies](bug-approval-counts-damaged-copies.md) |
| The restore of a current archive was taken for that of its outdated copy | fixed | [archive-copy-is-same-job](bug-archive-copy-is-same-job.md) |
| The newest state of an archive could be half of a restore | fixed | [archive-ends-during-restore](bug-archive-ends-during-restore.md) |
| A follower from before `cluster succeed` never recorded the predecessors | fixed | [archive-omits-predecessors](bug-archive-omits-predecessors.md) |
| The archive stored clock readings unchecked, and pruned and restored by them | fixed | [archive-stores-wrong-times](bug-archive-stores-wrong-times.md) |
| The archive deleted and claimed files on the evidence of its manifest alone | fixed | [archive-trusts-unverified-files](bug-archive-trusts-unverified-files.md) |
| `audit --since` could exit with 0 although entries of that period were evicted | fixed | [audit-overstates-coverage](bug-audit-overstates-coverage.md) |
| The Back button showed old values | fixed | [back-button-shows-old-value](bug-back-button-shows-old-value.md) |
| One member with a bad link made a group count as probed | fixed | [bad-member-counts-as-probing](bug-bad-member-counts-as-probing.md) |
| `shiftkv watch` stayed current while its output was blocked | fixed | [blocked-watch-output](bug-blocked-watch-output.md) |
| A cancelled removal made other removals wait | fixed | [cancelled-removal-blocks-removals](bug-cancelled-removal-blocks-removals.md) |
| A certificate error made a running node look stopped | fixed | [certificate-error-hides-running-node](bug-certificate-error-hides-running-node.md) |
| `changes` did not sync the directory of its cursor | fixed | [changes-cursor-not-synced](bug-changes-cursor-not-synced.md) |
| The cursor of `shiftkv changes` passed lines that no consumer got (partly open) | open | [changes-cursor-passes-output](bug-changes-cursor-passes-output.md) |
| A client forgot its successor | fixed | [client-forgets-successor](bug-client-forgets-successor.md) |
| Readers keep a shared link full | open | [clients-fill-shared-link](bug-clients-fill-shared-link.md) |
| Behind a load balancer, clients stayed at one faulty node | fixed | [clients-stay-at-faulty-node](bug-clients-stay-at-faulty-node.md) |
| One dead node and 2 s of skew blocked a replacement and an offboarding | fixed | [clock-skew-blocks-replacement](bug-clock-skew-blocks-replacement.md) |
| One step of a clock stopped a cluster that had a node down | fixed | [clock-step-stops-cluster](bug-clock-step-stops-cluster.md) |
| A successor that awaited the retirement could not restore a shard | fixed | [closed-successor-cannot-restore-shard](bug-closed-successor-cannot-restore-shard.md) |
| After a compaction of tombstones, every token import was refused | fixed | [compaction-blocks-final-import](bug-compaction-blocks-final-import.md) |
| An undo exited with 0 while damage remained | fixed | [complete-undo-leaves-damage](bug-complete-undo-leaves-damage.md) |
| A copied lease made intact disks old | fixed | [copied-lease-retires-intact-disks](bug-copied-lease-retires-intact-disks.md) |
| Correcting a stopped node's zone turned its URL back to http | fixed | [correction-reverts-https](bug-correction-reverts-https.md) |
| A delayed offboarding revoked a later token | fixed | [delayed-offboarding-revokes-new-token](bug-delayed-offboarding-revokes-new-token.md) |
| A delayed first publication brings back a deleted manifest | open | [delayed-publication-undoes-deletion](bug-delayed-publication-undoes-deletion.md) |
| A delayed request made a watch flap for 30 minutes | fixed | [delayed-watch-request-flaps](bug-delayed-watch-request-flaps.md) |
| A read across sites made too few attempts | fixed | [distant-read-has-few-attempts](bug-distant-read-has-few-attempts.md) |
| A shard waits for a waived node that runs | fixed | [diverged-node-blocks-recovery](bug-diverged-node-blocks-recovery.md) |
| A backward step during the follower's downtime backdates changes | open | [downtime-step-backdates-changes](bug-downtime-step-backdates-changes.md) |
| A drain could leave one copy | fixed | [drain-leaves-one-copy](bug-drain-leaves-one-copy.md) |
| A duplicate ID made an import drop the real token | fixed | [duplicate-id-excludes-token](bug-duplicate-id-excludes-token.md) |
| The earlier command line's offboarding revokes imported tokens | fixed | [earlier-command-line-revokes-imports](bug-earlier-command-line-revokes-imports.md) |
| After the previous command line's offboarding, `node add` accepted an old key | fixed | [earlier-offboarding-sets-no-key-cutoff](bug-earlier-offboarding-sets-no-key-cutoff.md) |
| The empty run of a repeated import decided later commands | fixed | [empty-run-selects-job](bug-empty-run-selects-job.md) |
| An EventSource kept a deleted value | fixed | [event-source-keeps-deleted-value](bug-event-source-keeps-deleted-value.md) |
| Excess writes fill the links, and reads miss | open | [excess-writes-fill-links](bug-excess-writes-fill-links.md) |
| An ID was reported as expired before the first floor was lowered | fixed | [expired-id-below-first-floor](bug-expired-id-below-first-floor.md) |
| The command that `offboard` printed hid a node's old key | fixed | [exposure-ends-incomplete-offboarding](bug-exposure-ends-incomplete-offboarding.md) |
| Fast overwrites dropped a shard's whole feed | fixed | [fast-overwrites-expire-feed](bug-fast-overwrites-expire-feed.md) |
| The change feed made no progress with large values on a slow link | open | [feed-stalls-on-slow-link](bug-feed-stalls-on-slow-link.md) |
| Three nearly full disks cut the feed's retention | fixed | [few-low-disks-expire-feed](bug-few-low-disks-expire-feed.md) |
| The final import omitted the creators of the previous release's provisional tokens | fixed | [final-import-omits-creators](bug-final-import-omits-creators.md) |
| `import finish` checked no part with another token | fixed | [finish-by-another-token](bug-finish-by-another-token.md) |
| `import finish` cannot see the parts of the previous release | open | [finish-misses-old-parts](bug-finish-misses-old-parts.md) |
| A blocked log stopped the follower | fixed | [follower-blocked-by-log](bug-follower-blocked-by-log.md) |
| A repetition that finds no record is a new job | open | [forgotten-job](bug-forgotten-job.md) |
| The first nodes of a grown cluster served old values | open | [founders-serve-old-values](bug-founders-serve-old-values.md) |
| A frozen cluster failed a future write ID that its successor saved | fixed | [frozen-predecessor-fails-future-id](bug-frozen-predecessor-fails-future-id.md) |
| A successor with the same `memory_limit` could not import all tokens | fixed | [full-catalog-stops-token-import](bug-full-catalog-stops-token-import.md) |
| One full disk kept every shard closed after a waiver | open | [full-disk-blocks-waiver](bug-full-disk-blocks-waiver.md) |
| A full shard turns `failed` into `expired` early | open | [full-shard-forgets-failed-outcome](bug-full-shard-forgets-failed-outcome.md) |
| Writes that fill a zone's uplink fail reads | open | [full-uplink-fails-reads](bug-full-uplink-fails-reads.md) |
| During a growth, one blocked added node stopped all shards | fixed | [growth-waits-for-every-witness](bug-growth-waits-for-every-witness.md) |
| Each hedge of a write sent its value to every member again | fixed | [hedged-writes-repeat-values](bug-hedged-writes-repeat-values.md) |
| A revocation by holder spared an indirectly imported token | fixed | [holder-revocation-misses-indirect-import](bug-holder-revocation-misses-indirect-import.md) |
| A hung disk blocks `/metrics` | fixed | [hung-disk-blocks-metrics](bug-hung-disk-blocks-metrics.md) |
| The idle tails of the change feed exceeded `memory_limit` | fixed | [idle-tails-exceed-memory-limit](bug-idle-tails-exceed-memory-limit.md) |
| A token import escaped an offboarding | fixed | [import-escapes-offboarding](bug-import-escapes-offboarding.md) |
| An import of small values exceeded `memory_limit` | fixed | [import-exceeds-memory-limit](bug-import-exceeds-memory-limit.md) |
| An import ignored revocations that were not recorded | fixed | [import-ignores-unrecorded-revocations](bug-import-ignores-unrecorded-revocations.md) |
| An import ignored the previous release's revocation of a name with repeated spaces | fixed | [import-misses-earlier-spelling](bug-import-misses-earlier-spelling.md) |
| An import waited for 5 minutes, and then failed with 410 | fixed | [import-misses-moved-horizon](bug-import-misses-moved-horizon.md) |
| A concurrent import escapes a revocation within a nested prefix | fixed | [import-races-nested-prefix](bug-import-races-nested-prefix.md) |
| A revoked name made an import store nothing | fixed | [importer-name-excludes-every-token](bug-importer-name-excludes-every-token.md) |
| An import looked complete without its keys | fixed | [incomplete-import-succeeds](bug-incomplete-import-succeeds.md) |
| JavaScript reads failed behind Varnish and Apache | fixed | [javascript-reads-fail-behind-proxies](bug-javascript-reads-fail-behind-proxies.md) |
| Steady jitter between sites slows writes, and at times refuses them | open | [jitter-shrinks-write-window](bug-jitter-shrinks-write-window.md) |
| A command trusted a partial match of its job | fixed | [job-matched-too-early](bug-job-matched-too-early.md) |
| A repetition trusted a missing or partial record | fixed | [job-without-evidence](bug-job-without-evidence.md) |
| `--keep-created` excluded created tokens | fixed | [keep-created-excludes-created-tokens](bug-keep-created-excludes-created-tokens.md) |
| A killed import of another token hid keys from the next | fixed | [killed-import-of-another-token](bug-killed-import-of-another-token.md) |
| A late deletion could remove a refilled copy | fixed | [late-deletion-after-refill](bug-late-deletion-after-refill.md) |
| A repeated PUT could delete every copy of its value | fixed | [late-release-deletes-value](bug-late-release-deletes-value.md) |
| The public listener deadlocked at its connection limit | fixed | [listener-deadlocks-at-connection-limit](bug-listener-deadlocks-at-connection-limit.md) |
| A slow local clock, or a restart after a backward step, backdated archived changes | fixed | [local-clock-backdates-changes](bug-local-clock-backdates-changes.md) |
| A longer round trip stops rotations and fails writes | fixed | [longer-route-stops-rotation](bug-longer-route-stops-rotation.md) |
| A lost disk leaves the feed's superseded values on the other disks | fixed | [lost-disk-leaks-feed-space](bug-lost-disk-leaks-feed-space.md) |
| `node remove --lost-shard` failed at a node of the previous release | fixed | [lost-shard-removal-needs-upgraded-node](bug-lost-shard-removal-needs-upgraded-node.md) |
| A malformed record broke revocations by ID | fixed | [malformed-ids-block-revocation](bug-malformed-ids-block-revocation.md) |
| One slightly fast clock put `complete_until` after a missing write | fixed | [measurement-advances-complete-until](bug-measurement-advances-complete-until.md) |
| Above 37 nodes, a minority of wrong clocks set the cluster time | fixed | [minority-of-clocks-sets-time](bug-minority-of-clocks-sets-time.md) |
| A move replaced a load balancer's URL | fixed | [move-replaces-plain-urls](bug-move-replaces-plain-urls.md) |
| `offboard` listed no decision for a node that was moved with `peer_addresses` | fixed | [moved-node-escapes-offboarding](bug-moved-node-escapes-offboarding.md) |
| A new cursor omitted the changes of a shard that did not answer | fixed | [new-cursor-skips-shard](bug-new-cursor-skips-shard.md) |
| Added nodes that have never run confirm an old group | open | [new-witnesses-confirm-old-group](bug-new-witnesses-confirm-old-group.md) |
| A Node.js watch flapped at a round trip of 500 ms | fixed | [node-watch-flaps](bug-node-watch-flaps.md) |
| A noticed overwrite of a doublewrite file lost the writes before it | fixed | [noticed-overwrite-loses-writes](bug-noticed-overwrite-loses-writes.md) |
| Offboarding an importer revoked every imported token | fixed | [offboarding-importer-revokes-kept-tokens](bug-offboarding-importer-revokes-kept-tokens.md) |
| `ok-to-stop` approves running nodes behind a broken link | fixed | [ok-to-stop-trusts-one-view](bug-ok-to-stop-trusts-one-view.md) |
| A node was ready before its refill, and the feed's refill skipped what it could not reach | fixed | [old-disk-ready-before-refill](bug-old-disk-ready-before-refill.md) |
| One address of its list captures a client | open | [one-address-captures-client](bug-one-address-captures-client.md) |
| One token can take all room for late results | fixed | [one-token-takes-late-results](bug-one-token-takes-late-results.md) |
| A one-way partition that leaves a shard running raises the load | fixed | [one-way-partition-raises-load](bug-one-way-partition-raises-load.md) |
| An overwritten doublewrite file went unnoticed | fixed | [overwritten-doublewrite-file](bug-overwritten-doublewrite-file.md) |
| Revoking one's own stolen ID spared what the thief had created | fixed | [own-earlier-id-spares-descendants](bug-own-earlier-id-spares-descendants.md) |
| `shiftkv changes` lost a change after a partial line in a pipe | fixed | [partial-line-in-pipe](bug-partial-line-in-pipe.md) |
| Plain imports displaced a token's only job | fixed | [plain-imports-displace-job](bug-plain-imports-displace-job.md) |
| A proxy can turn a write into a different, valid one | open | [plain-write-behind-proxy](bug-plain-write-behind-proxy.md) |
| The playbook does not start stopped nodes that a group needs | fixed | [playbook-never-starts-stopped-nodes](bug-playbook-never-starts-stopped-nodes.md) |
| The playbook does not restart an unready node first | fixed | [playbook-skips-unready-node](bug-playbook-skips-unready-node.md) |
| The restore of a prefix kept the late keys of a killed import | fixed | [prefix-restore-keeps-import-keys](bug-prefix-restore-keeps-import-keys.md) |
| A token with a prefix excluded another prefix's token from an import | fixed | [prefix-revocation-excludes-other-prefix](bug-prefix-revocation-excludes-other-prefix.md) |
| A token with a prefix starved an import | fixed | [prefix-token-delays-import](bug-prefix-token-delays-import.md) |
| The previous release's undo or restore of a prefix marks no job | fixed | [previous-rollback-marks-no-job](bug-previous-rollback-marks-no-job.md) |
| A conditional write was saved unconditionally behind a proxy | fixed | [proxy-removes-condition](bug-proxy-removes-condition.md) |
| A PUT with no length header stored an empty value | fixed | [put-without-length](bug-put-without-length.md) |
| A Python client with plain URLs stayed slow after a move | fixed | [python-client-slow-after-move](bug-python-client-slow-after-move.md) |
| Python's large transfers failed on slow links | fixed | [python-large-transfers](bug-python-large-transfers.md) |
| The thread limit ended a Python watch | fixed | [python-thread-limit](bug-python-thread-limit.md) |
| The Python client waited for one slow or lost transfer | open | [python-waits-for-one-transfer](bug-python-waits-for-one-transfer.md) |
| A read can fail just after `restore --shard` | open | [reads-fail-just-after-shard-restore](bug-reads-fail-just-after-shard-restore.md) |
| Reads miss their latency targets at the onset of a block | open | [reads-miss-latency-targets](bug-reads-miss-latency-targets.md) |
| The key removal kept a stolen key, and the shell recipe signed changed text | fixed | [recipes-accept-bad-input](bug-recipes-accept-bad-input.md) |
| The recipes lost corrections, signed invalid JSON and refused a successor | fixed | [recipes-lose-corrections](bug-recipes-lose-corrections.md) |
| The shell and PHP recipes could not publish with a large index | fixed | [recipes-time-out-on-large-index](bug-recipes-time-out-on-large-index.md) |
| Refused actions filled the disk with audit entries | fixed | [refused-actions-fill-disk](bug-refused-actions-fill-disk.md) |
| A removal took one timeout for the loss of the feed | fixed | [removal-drops-feed](bug-removal-drops-feed.md) |
| `node remove --lost-shard` was irreversible before any loss was listed | fixed | [removal-precedes-its-losses](bug-removal-precedes-its-losses.md) |
| `node remove` named no cause if the system shard was lost | fixed | [removal-timeout-names-no-cause](bug-removal-timeout-names-no-cause.md) |
| A restore that was completed without `--overwrite` ran again | fixed | [removed-overwrite-restores-again](bug-removed-overwrite-restores-again.md) |
| A repeated restore, undo or import was a new job | fixed | [repeated-command-is-a-new-job](bug-repeated-command-is-a-new-job.md) |
| A repeated `token import` spared tokens that it should have revoked | fixed | [repeated-import-spares-tokens](bug-repeated-import-spares-tokens.md) |
| The final import refused a repeated `--revoked` | fixed | [repeated-keep-created-is-refused](bug-repeated-keep-created-is-refused.md) |
| A repeated offboarding never ended | fixed | [repeated-offboarding-never-ends](bug-repeated-offboarding-never-ends.md) |
| The repetition of a restore read an older state than its first run | fixed | [repeated-restore-reads-older-state](bug-repeated-restore-reads-older-state.md) |
| A repeated undo did not save its missing record | fixed | [repeated-undo-without-record](bug-repeated-undo-without-record.md) |
| A repeated small write without an ID rejects the relocation of its page | fixed | [repeated-write-rejects-relocation](bug-repeated-write-rejects-relocation.md) |
| Revoking a first token silently spared what it had created | fixed | [replaced-first-token-spares-descendants](bug-replaced-first-token-spares-descendants.md) |
| A killed restore that another command ends is forgotten | fixed | [replaced-restore-is-forgotten](bug-replaced-restore-is-forgotten.md) |
| The ID of a replacement missed what a later replacement had created | fixed | [replacement-id-lacks-lineage](bug-replacement-id-lacks-lineage.md) |
| Requests without a token exceeded the memory limit | fixed | [requests-without-token-exceed-memory](bug-requests-without-token-exceed-memory.md) |
| A reset lost writes that still existed, and said so only afterwards | fixed | [reset-acts-before-its-loss-is-known](bug-reset-acts-before-its-loss-is-known.md) |
| A reset lost writes from long before the fault | open | [reset-loses-flushed-writes](bug-reset-loses-flushed-writes.md) |
| A power loss after a waiver cancelled the generation switch | fixed | [restart-cancels-generation-switch](bug-restart-cancels-generation-switch.md) |
| A resumed machine kept the time of its pause | open | [resumed-node-keeps-old-time](bug-resumed-node-keeps-old-time.md) |
| An offboarded administrator controlled the retired cluster | fixed | [retired-cluster-keeps-administrator](bug-retired-cluster-keeps-administrator.md) |
| A retired cluster resolved a write as failed that its successor saved | fixed | [retired-predecessor-fails-write-id](bug-retired-predecessor-fails-write-id.md) |
| The retry budget starves reads at the onset of an attack | fixed | [retry-budget-starves-reads](bug-retry-budget-starves-reads.md) |
| A returned predecessor serves old values | open | [returned-predecessor-serves](bug-returned-predecessor-serves.md) |
| A node that had missed the finalization denied that jobs exist | fixed | [returning-node-hides-jobs](bug-returning-node-hides-jobs.md) |
| A completed revocation was lost with a large zone | fixed | [revocation-lost-with-zone](bug-revocation-lost-with-zone.md) |
| An abandoned revocation occupied a node's processors | fixed | [revocation-occupies-processors](bug-revocation-occupies-processors.md) |
| `offboard --revoke-listed` spared tokens | fixed | [revoke-listed-spares-tokens](bug-revoke-listed-spares-tokens.md) |
| `--revoked-holder` of an earlier importer loses the kept tokens | fixed | [revoked-holder-drops-kept-imports](bug-revoked-holder-drops-kept-imports.md) |
| `--revoked-holder` excluded tokens that the person never saw | fixed | [revoked-holder-excludes-replacement](bug-revoked-holder-excludes-replacement.md) |
| A sudden rise of all round trips makes leaders refuse writes for seconds | open | [rise-of-all-routes-refuses-writes](bug-rise-of-all-routes-refuses-writes.md) |
| The rollback counter missed old directories, and condemned intact ones | fixed | [rollback-counter-gaps](bug-rollback-counter-gaps.md) |
| A repeated rollback exited with 0 after another import had changed its keys | fixed | [rollback-misses-import](bug-rollback-misses-import.md) |
| A named import had only the prefixes of its first part | fixed | [rollback-misses-named-import](bug-rollback-misses-named-import.md) |
| The rollback of a plain import was "already complete" | fixed | [rollback-misses-plain-import](bug-rollback-misses-plain-import.md) |
| A rollback of another token's import exited with 0 | fixed | [rollback-of-another-token](bug-rollback-of-another-token.md) |
| A running follower did not rebuild a damaged index | fixed | [running-follower-keeps-damaged-index](bug-running-follower-keeps-damaged-index.md) |
| A salvage after a waiver omitted the horizon of write IDs | fixed | [salvage-omits-horizon](bug-salvage-omits-horizon.md) |
| The scrubber omits IDENTITY, SYNCED and DOUBLEWRITE | fixed | [scrubber-omits-small-files](bug-scrubber-omits-small-files.md) |
| A second token's killed attempt blocked a job for both | fixed | [second-token-blocks-job](bug-second-token-blocks-job.md) |
| A second undo recreated the first thief's value | fixed | [second-undo-recreates-forged-value](bug-second-undo-recreates-forged-value.md) |
| A restore selected more than the operator meant | fixed | [selection-is-wider-than-meant](bug-selection-is-wider-than-meant.md) |
| The restore of a shard from an archive waited 5 minutes | fixed | [shard-restore-from-archive-waits](bug-shard-restore-from-archive-waits.md) |
| Slips in the input widened or destroyed an access | fixed | [slips-widen-or-destroy-access](bug-slips-widen-or-destroy-access.md) |
| A restore from a slow clock closed the cluster, and failed | fixed | [slow-clock-fails-restore](bug-slow-clock-fails-restore.md) |
| A slow clock kept a delayed watch current | fixed | [slow-clock-keeps-watch-current](bug-slow-clock-keeps-watch-current.md) |
| A repetition with a slower clock was a new job | fixed | [slow-clock-restarts-job](bug-slow-clock-restarts-job.md) |
| A slow member that serves a hot key does not compact its log | fixed | [slow-member-never-compacts-log](bug-slow-member-never-compacts-log.md) |
| One slow node makes the other node of its site refuse writes | fixed | [slow-near-peer-throttles-writes](bug-slow-near-peer-throttles-writes.md) |
| The slow period misses reads at a blocked node | open | [slow-period-misses-blocked-reads](bug-slow-period-misses-blocked-reads.md) |
| The throttle of sockets made a node refuse distant readers | fixed | [socket-throttle-refuses-distant-readers](bug-socket-throttle-refuses-distant-readers.md) |
| A brief stall makes `status --check` report a degraded shard | fixed | [stall-reports-degraded-shard](bug-stall-reports-degraded-shard.md) |
| One client's unread responses throttled all followers of a node | fixed | [stalled-readers-throttle-followers](bug-stalled-readers-throttle-followers.md) |
| A stalled HTTP/2 watch closed its connection | fixed | [stalled-stream-closes-connection](bug-stalled-stream-closes-connection.md) |
| A batch and a finalization could take down more nodes than their limits | fixed | [stop-checks-exceed-their-limits](bug-stop-checks-exceed-their-limits.md) |
| Two clusters of a succession disagreed on a write ID | fixed | [succession-disagrees-on-write-ids](bug-succession-disagrees-on-write-ids.md) |
| A successor disagreed with its predecessor on a write ID from a fast clock | open | [succession-ignores-write-id-lead](bug-succession-ignores-write-id-lead.md) |
| A successor reported a write as failed that its predecessor had saved | fixed | [successor-fails-saved-write](bug-successor-fails-saved-write.md) |
| After a planned move, the repetition of an import erased writes | fixed | [successor-forgets-job](bug-successor-forgets-job.md) |
| A successor refused valid token IDs and imports | fixed | [successor-refuses-valid-tokens](bug-successor-refuses-valid-tokens.md) |
| Three ways revived a revoked token in a successor | fixed | [successor-revives-revoked-tokens](bug-successor-revives-revoked-tokens.md) |
| A8 counts the sweep as the flood's spread | not fixed; in the harness only | [sweep-counts-as-flood](bug-sweep-counts-as-flood.md) |
| A token with a prefix filled the catalog beyond `memory_limit` | open | [token-catalog-exceeds-memory-limit](bug-token-catalog-exceeds-memory-limit.md) |
| An interrupted `token import` leaves open imports | open | [token-import-leaves-open-runs](bug-token-import-leaves-open-runs.md) |
| Tokens escaped a running offboarding | fixed | [tokens-escape-running-offboarding](bug-tokens-escape-running-offboarding.md) |
| `getIfChanged` returned an unchanged item behind a proxy | fixed | [unchanged-item-behind-proxy](bug-unchanged-item-behind-proxy.md) |
| Copies that no command listed could hide an old disk | fixed | [uncommitted-sequence-hides-old-disk](bug-uncommitted-sequence-hides-old-disk.md) |
| A leader with an outdated time refused valid write IDs | fixed | [uncorrected-leader-refuses-writes](bug-uncorrected-leader-refuses-writes.md) |
| An undo across a move wrote a forged value, and exited with 0 | fixed | [undo-across-move-succeeds](bug-undo-across-move-succeeds.md) |
| With the previous release's follower, an undo omitted the writes of imported tokens | fixed | [undo-misses-imported-token](bug-undo-misses-imported-token.md) |
| An undo of over 256 keys recorded only some of the forged changes | fixed | [undo-record-loses-hashes](bug-undo-record-loses-hashes.md) |
| The record of an undo made later undos read old files | fixed | [undo-record-needs-old-files](bug-undo-record-needs-old-files.md) |
| An undo with only later writes saved no record | fixed | [undo-without-record](bug-undo-without-record.md) |
| An offboarding before the finalization was not recorded | fixed | [unfinalized-offboarding-is-forgotten](bug-unfinalized-offboarding-is-forgotten.md) |
| Before the finalization, a repeated rollback exited with 0 after a complete import | fixed | [unfinalized-rollback-does-nothing](bug-unfinalized-rollback-does-nothing.md) |
| A node without the cluster time decided by its own clock | fixed | [unmeasured-node-trusts-its-clock](bug-unmeasured-node-trusts-its-clock.md) |
| Unreachable values of the change feed delay a refilling node's readiness | open | [unreachable-feed-delays-readiness](bug-unreachable-feed-delays-readiness.md) |
| An edited token file added a token to a successor | fixed | [unsigned-token-files](bug-unsigned-token-files.md) |
| A returning node deleted objects of the recovered history | fixed | [waived-node-deletes-live-objects](bug-waived-node-deletes-live-objects.md) |
| A node that returned after `recover-without` erased the later writes | fixed | [waived-node-replaces-history](bug-waived-node-replaces-history.md) |
| A waiver during the rolling upgrade lost later writes | open | [waiver-in-mixed-cluster](bug-waiver-in-mixed-cluster.md) |
| After a waiver, a restore succeeded without its keys, and `retire` accepted that successor | open | [waiver-keeps-change-count](bug-waiver-keeps-change-count.md) |
| After a waiver, a failed write of a fast clock took effect | fixed | [waiver-keeps-fast-write-id](bug-waiver-keeps-fast-write-id.md) |
| Versions repeated after `recover-without` | fixed | [waiver-repeats-versions](bug-waiver-repeats-versions.md) |
| No client can write for 5 minutes after a waiver of the system shard | open | [waiver-stops-clients-writes](bug-waiver-stops-clients-writes.md) |
| A watch fetched values that its follower had | fixed | [watch-fetches-known-values](bug-watch-fetches-known-values.md) |
| A watch keeps a value that a waiver has lost | open | [watch-keeps-lost-value](bug-watch-keeps-lost-value.md) |
| A watch on a slow link restarted its values without end | open | [watch-streams-share-slow-link](bug-watch-streams-share-slow-link.md) |
| 32 watch streams block a browser's other requests at one HTTP/2 URL | fixed | [watches-fill-http2-connection](bug-watches-fill-http2-connection.md) |
| One wrong clock deleted the feed's values | fixed | [wrong-clock-deletes-feed-values](bug-wrong-clock-deletes-feed-values.md) |
