# The last checks of format 8

Independent tests ran unchanged programs as separate processes: three at 4ad8c08a, four after the fixes, and two on the last code. [The patch](independent-check-19.patch) has their scripts, and [one command](adapted-scripts/README.md) runs all.

| Part | Finds | Of these, caused by the fixes since 4ad8c08a | What passed |
|---|---|---|---|
| The core and the upgrade, at 4ad8c08a | 5 | | 22 histories with 663 faults and 2.45 million observations |
| Clients and proxies, at 4ad8c08a | 1 | | 35,000 reads, 35,000 writes and 158,000 changes of watches under faults |
| The operator's commands, at 4ad8c08a | 6 | | 18 undos, 24 restores of a prefix and 3 moves against a model |
| Jobs, tokens and the playbook | 7 | 2 | 240 repetitions of jobs after disasters |
| Clocks, the feed and the listener | 2 | 1 | Five combinations of slews, and 404,000 changes under kills |
| Uplinks, waivers and slow watches | 3 | 1 | The runbook's waiver on 3 and 12 nodes |
| The archive, moves and three commands | 3 | 3 | Planned moves and moves after a disaster, under faults |
| The recorded history, at 6c95f030 and 997de99e | 0 | | 26 histories on 2 to 36 nodes, with 664 faults, 2.18 million observations and 285,533 saved writes. Eleven were upgrades from baf784b5. |
| Every script, at 6c95f030 | 2 | | 628 of 654 runs exited with 0, and 19 showed a known issue or limit. |

No history lost a write or had a wrong answer, and the checker caught all 26 planted errors. In one, all shards stalled for 100 s: two of five nodes restarted just after the finalization, while a third had the previous program. That is probably [the documented wait](../docs/guarantees.md#bounds) for all members.

Three changes were withdrawn after their checks: [the rule for an uplink's queue](bug-full-uplink-fails-reads.md), [the dating of late changes](bug-downtime-step-backdates-changes.md) and [an adjustment of A8](bug-sweep-counts-as-flood.md).
One product change followed 6c95f030: faef0786 reads the hardware's clock once instead of three times. Three histories and five scripts on clocks ran with it.

## The seven other runs of scripts

| Script | Cause |
|---|---|
| `token_import_leaves_open_runs`, `successor_archive_check` | [An open bug](bug-token-import-leaves-open-runs.md). In a repetition of the second, `restore --time` also kept a write just after its time. Both probably had the same millisecond, which was not confirmed. |
| `record_recovery_history` | [A shard closed again.](bug-acknowledged-shard-closes-again.md) |
| `reset_history --lagging --power-loss` | [A read failed just after a restore.](bug-reads-fail-just-after-shard-restore.md) |
| `get_if_changed_times_out_on_slow_link` | Probably the machine's load. It passed alone. |
| `waiver_order_check`, `move_check` | One needed the previous command line after a rollback, and one had an invalid combination of flags. Both then passed. |

The seven adaptations of this run have no independent verdict.

## The cost for the main job

`insider.yaml` ran for 30 s on 256 nodes, alternately on an idle machine. All 12 runs were valid and missed no read.

| Commit | Median read, ms | Processor time for a read, µs |
|---|---|---|
| 4ad8c08a, seed 4101 | 11.5, 10.8, 10.9 | 845, 832, 790 |
| 6c95f030 | 11.3, 10.9, 10.8 | 927, 927, 884 |
| 4ad8c08a, seed 4102 | 11.7, 10.8, 10.8 | 878, 799, 839 |
| 3342c64f | 10.9, 10.9, 10.9 | 893, 857, 902 |

So a read costs about 6% more processor time. [The readings of the hardware's clock](bug-measurement-advances-complete-until.md) are the suspected cause, but at 0.4 µs each they explain only a part. The rest is untraced.

## Failures of CI

| Test | Cause |
|---|---|
| `TestInterruptedWriteReportsItsID` | That run had started with `nohup`, so the command inherited an ignored SIGHUP. The test fails with `nohup`, and passes without it. |
| Six seeds of resets in the simulator | [The refusal of a waiver](bug-waiver-in-mixed-cluster.md), which the simulated operator did not answer. An independent check of the diff found the changed test as strict, except that a restarted survivor no longer raises the state that a reset must keep. |
