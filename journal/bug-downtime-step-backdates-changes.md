# A backward step during the follower's downtime backdates changes

**Partly open. Found by** an independent test of the archive, `backward_step_in_downtime_backdates_changes`. The previous release has it too, and [the checks of times](bug-archive-stores-wrong-times.md) miss it.

**Symptom.** The follower had been stopped for 25 s when the nodes' clocks stepped back by 20 s, and a token overwrote 8 keys. For a point 2 s before the step, `undo` found no change, and `restore` kept all 8 forged values. Both exited with 0.
If the clocks stay wrong, that ends when the follower accepts the step, after about 70 s. If they were corrected before its start, nothing ends it.

**Cause.** `checkBatch` compared a change with `ConfirmedUntil`, which stays at the start of the downtime, and allowed `maxCommitDelay`, 30 s, before the shard's latest time.

**Fix.** Until the follower has had a current reading of a shard, it allows only the 6 s of correct clocks. A change that far before the shard's latest one, or a caught-up reading that far behind the follower's clock, makes the downtime an undated range.
An undo's own reading of the feed does the same. It trusts its machine's clock only if `--since` is near or after the archive's end, so a fast clock does not fail the usual undo.

**Cost.** A commit that took over 6 s during a downtime makes that downtime unrestorable too.

**Open.** If the step is corrected before the follower starts, and the shard had no change within the step's length less 6 s before it, the feed equals that of a change at the earlier time. No reader can tell them apart.
A node could, by refusing a time below one that it has already reported, but that needs a replicated clock in idle shards.

| Option in the nodes, compared by reasoning | Verdict |
|---|---|
| Date a change no earlier than the write ID floor plus its retention | That floor is a replicated clock in idle shards, but steps only every 18 s, so a smaller step still backdates. A restore also raises it to the present, which would date changes 19 minutes ahead. |
| Date a change no earlier than the highest time that the process has seen | A restart forgets that time, and a restart is when clocks usually step. |
| Commit the time every 6 s | It closes the case, but triples the commits and syncs of an idle cluster, and keeps a corrected fast clock's time. |

**Tests.** `TestBackwardStepDuringDowntimeBackdatesNoChange`. `TestCorrectedStepInAnIdleShardBackdatesNoChange` is the expected failure.
