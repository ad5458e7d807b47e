# Running the reproduction scripts

`run_scripts.py` copies the audit, and applies the patches of [the independent checks](../independent-check-18.md), including [the last ones](../independent-check-19.patch), and then those of this directory.
It builds a checkout's HEAD and three earlier releases, and runs each script in its own network, PID and mount namespace.

```sh
journal/adapted-scripts/run_scripts.py . --audit ../shared --work-directory /tmp/script-run --jobs 64 --repeat-jobs 4
```

It needs root, the programs of `.ci/run`, and Debian's `nftables`, `iproute2`, `haproxy`, `strace`, `e2fsprogs`, `libfaketime`, `libxxhash0` and `firefox-esr`.
`goaway_ends_httpx_watches` needs an interpreter with `httpx` and `h2` in `PYTHON`. `node_http2_watches_check` uses HTTP/2 only with Node.js 26 in `NODE`.
Each run's log and `results.tsv` are in `logs/run/` of the work directory. `--reuse --filter PATTERN --name NAME` repeats some runs without a build, and `--control` leaves out their triggers.

A script exits with 1 if its bug shows, and with 2 if its schedule did not complete, which is no pass.
`correction_check`, `future_result_eviction_check` and `resumed_machine_applies_copy_twice` take 22 minutes, because they wait for the expiry of write IDs. No other takes 8.

| Column of `expected.tsv` | Meaning |
|---|---|
| `script`, `arguments` | The arguments may start with `NAME=VALUE`, and contain `$NAME`. A script without a row runs without arguments, and must exit with 0. |
| `expected` | The permitted exit codes, or `skip`. The `note` explains each value other than 0. |
| `seconds` | The measured duration. The longest runs start first. |
| `cores` | The run's reservation: its measured CPU use, or more if it measures latency. |

## Adaptations at 4ad8c08a

The earlier ones have their verdicts in [the checks of format 8](../independent-check-16.md) and [the next ones](../independent-check-17.md). Each of these exits with 0, and so does its control if it has one.

| Script | Change | Exit code 1 with | Independent verdict, from the patch |
|---|---|---|---|
| `import_overwrites_write_during_sort` | The PUT follows the first read of the input. The command now opens the file once before its start, to sample it, so a PUT at the first open could precede the import. | 17a5f10 | Slightly narrower: no PUT lands between the sample and the first read. |
| `old_disks_renew_lease_after_reset` | It blocks the public ports during the reset, because the removal refuses nodes that answer. | 17a5f10 | As strict. The block ends before the trigger. |
| `ready_before_refill_has_started --low-disk` | A node that stays unready for 60 s gets space, and must then have its copies when it is ready. | 17a5f10 | Stricter: it also requires the refill. |
| `flipped_bit_discards_rest_of_log` | The nodes have 20 s to exit, instead of 3. | 17a5f10 | Slightly looser: no request checks a node during those 20 s. |
| `running_node_validates_old_directory` | It no longer logs a file that does not exist. | baf784b5 | As strict |
| `clocks_slow_clock_shard_restore` | The removal gets its `--accept-stale-keys`. | baf784b5 | As strict |
| `playbook_skips_unready_node` | The script's timeout is 400 s instead of 170. | baf784b5 | As strict. The timeout gives 2, and is not the check. |
| `crash_restarts_outpace_rotation` | The same. | Not run | As strict |
| `reset_without_state` | The removal and each backup get their own `--accept-stale-keys`. | Not run | Stricter: a confirmed removal must succeed. |
| `check_second_move`, `revoked_holder_drops_kept_imports` | They answer the import's refusal with the flag that it names. The second also requires that the holder's own token is refused. | Not run | Changed contract. The final checks are the same, or stricter. |
| `old_command_line_revokes_kept_imports` | After the documented refusal, the new command line offboards. The same tokens must stay valid. | Not run | Changed contract. A refusal that revoked a token would still fail it. |
| `check_removal_in_mixed_cluster --old-nodes` | One node is upgraded between the removal and the restore, as the changelog requires. | Not run | Narrower: it no longer sends the restore to a previous node. |
| `check_plain_use --mixed` | It accepts the documented refusal of a repeated restore of all shards before the finalization. | Not run | Looser by that one message. The keys are still compared. |
| `record_recovery_history`, both copies | One more acknowledgement follows if the last one's kill hit a waived node, which then [reports again](../generation-switch.md). Seed 1 kills that node at all three. | Not run | Looser by one acknowledgement. The history's check is the same. |
| `correction_check` | A write without an ID may take effect again after the 15 minutes of S5. The script repeats most after 20. | Not run | Looser, but equal to S5 at baf784b5. In three runs, 19 to 34 such writes were still within the 15 minutes. |
| `move_history`, `watch_load` | Their JavaScript clients, or the previous release's, had exited at the start unnoticed. `move_history` now requires that every client still runs, and skips the signature check for the previous release's token file. Its timeout is 580 s instead of 300, because a restore may wait 5 minutes. | Not run | Stricter for the clients, looser for the time. `watch_load` is stricter. |
| `probe_write_delay` | It creates its token with a flag that exists. | Not run | As strict |

In 3 of 18 runs of `move_history.py --archive --faults`, the first restore announced that wait, and exited with 0 after it. The longer history takes minutes to check: on a busy machine, two passed after 514 and 563 s, and the third was still checking at 600 s.

## Adaptations at 6c95f030

Each follows a fix that is a documented refusal, wait or message, and exits with 0. The three with a waiver and `compaction_blocks_final_import` still exit with 1 at 4ad8c08a.
Their controls pass, and so does that of `jobs_block_token_import`. No change has an independent verdict.

| Script | Change |
|---|---|
| `waiver_in_mixed_cluster_loses_later_writes`, `waiver_in_mixed_cluster_stops_reads` | After the refusal, which must name only node 0, that node restarts with the new program. The final checks are the same. |
| `waiver_order_check` | The same for the named nodes. After a rollback, the new command line must refuse the acknowledgement, and the previous one makes it. |
| `removal_times_out` | A timeout is accepted if the error names shard 0. Its row no longer permits exit code 1. |
| `compaction_blocks_final_import` | It detects the compaction by the advice of `--keep-token`, because the dry run no longer fails. It also requires that compaction, and that the genuine and a kept token write. |
| `jobs_block_token_import` | Both imports must exit with 0, within 340 s if the first announces its wait and otherwise within 60 s. The publisher's write must get 200. |

`record_recovery_history` now waits 8 s before its fourth acknowledgement, which is looser by that time. An acknowledgement within 1.5 s of the waived node's restart exited with 0, and the shard was diverged again, in 4 of 4 runs that logged it.
A fifth reopened it in all 3 that tried. With the wait, the fourth sufficed in 2 of 2. No history had a lost write or a stale read.
