# A backward step during the follower's downtime backdates changes

**Partly open. Found by** an independent test of the archive, `backward_step_in_downtime_backdates_changes`. The previous release has it too, and [the checks of times](bug-archive-stores-wrong-times.md) miss it.

**Symptom.** The follower had been stopped for 25 s when the nodes' clocks stepped back by 20 s, and a token overwrote 8 keys. For a point 2 s before the step, `undo` found no change, and `restore` kept all 8 forged values. Both exited with 0.
If the clocks stay wrong, that ends when the follower accepts the step, after about 70 s. If they were corrected before its start, nothing ends it.

**Cause.** `checkBatch` compared a change with `ConfirmedUntil`, which stays at the start of the downtime, and allowed `maxCommitDelay`, 30 s, before the shard's latest time.

**Fix.** Until the follower has had a current reading of a shard, it allows only the 6 s of correct clocks. A change that far before the shard's latest one, or a caught-up reading that far behind the follower's clock, makes the downtime an undated range.
An undo's own reading of the feed does the same. It trusts its machine's clock only if `--since` is near or after the archive's end, so a fast clock does not fail the usual undo.

**Cost.** A commit that took over 6 s during a downtime makes that downtime unrestorable too.

## A step that is corrected before the follower starts

**Cause.** If the shard had no change within the step's length less 6 s before it, the feed equals that of a change at the earlier time. Only the nodes have seen the step.

**Fix.** Each response of the feed says when its node last measured a backward step of over 6 s. A corrected step has one in either order. If that is after `ConfirmedUntil`, the archive and an undo treat the time since as undated.
It needs no format, and covers a follower that is running but disconnected. Forward steps are not reported, because a paused machine measures one that no other node has.

With idle shards and `--brief-step`, the script's `undo` and `restore` both exited with 0 and left 8 of 8 forged values. They now exit with 2 and 1, and name the range. Without a step, both still restore all 8.

**Cost.** A backward step makes the whole downtime unrestorable, even if no change was misdated. For a running follower, the undated range lasts until at least 6 s after the step.

**A running follower.** A test of that fix, `running_follower_misses_clock_step`, stepped two of three clocks, and let the follower read from the third node. That node measures only every few minutes, so the change counted as a slow commit and kept its time.
Commit 36cf7f2a gave such a late change the time of its arrival, and was withdrawn. In an independent test with correct clocks and stalled disks, `slow_commit_misdated`, that time hid the shard's next writes from `restore --time`, or made a whole outage unrestorable.
A slow disk is likelier than this step. The time of the shard's next change would be a better bound, but it can arrive in a later batch. `TestStepThatOnlyTheLeaderSeesBackdatesNoChange` is the expected failure.

**Open.** After a downtime, the node that answers may not know of the step: it has restarted, its own clock did not step, or it runs the previous release (`feed_node_misses_clock_step`). Passing the step between nodes needs a new field in their messages, and was not built.
Storing the step would cover a later restart, but not a step at a restart. Take a cluster that is off for 60 s, accepts a write with clocks that are 20 s behind,
and restarts with correct ones. Its disks and messages equal those of a cluster with correct clocks that was off for 40 s, and then for 20 s more after the write. So no fix exists for that case.

| Other option in the nodes, compared by reasoning | Verdict |
|---|---|
| Date a change no earlier than the write ID floor plus its retention | That floor is a replicated clock in idle shards, but steps only every 18 s, so a smaller step still backdates. A restore also raises it to the present, which would date changes 19 minutes ahead. |
| Date a change no earlier than the highest time that the process has seen | A restart forgets that time, and a restart is when clocks usually step. |
| Commit the time every 6 s | It closes the case, but triples the commits and syncs of an idle cluster, and keeps a corrected fast clock's time. |

**Tests.** `TestBackwardStepDuringDowntimeBackdatesNoChange`, `TestCorrectedStepInAnIdleShardBackdatesNoChange`, `TestFeedReportsABackwardStepAfterItsCorrection` and `TestReportedStepLeavesALaterDowntimeRestorable`. `TestCorrectedStepAcrossRestartsBackdatesNoChange` is the expected failure.
