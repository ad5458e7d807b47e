# The archive stored clock readings unchecked, and pruned and restored by them

**Found by** an independent test of the continuous backup (`base_without_cluster_time_erases_archive`, `clock_step_omits_archived_changes`), and a review.

**Symptom.** One answer of a node without the cluster time dated a base 0001-01-01. The follower deleted all earlier files, and `status`, a wrong `restore --time` and an empty `undo` exited with 0.
After a forward step of the clocks, a restore omitted writes and the lag stayed 0. After a backward step, a base served points that preceded it.

**Cause.** The follower stored any reading, and the maximum of them as `complete_until`. The replay ended at a header's time, and pruning compared times only.

**Fix.** [The design](archive-times.md) has the options.

- `findFeedEnd` waits until every shard has a time, which also implies a position.
- Each time passes a `timeChecker` before it is stored. A change with an implausible time gets an upper bound, and its range is neither listed nor restored.
- Pruning counts the retention backward through the restorable ranges, in the order of the feed.
- The replay takes a prefix of each shard's feed, and ends early only at a checked header.
- For an archive of an earlier release, `correctUncheckedTimes` withdraws the claims that its files contradict, and the replay refuses a point near changes that are out of order.

**Cost.** One more read of the feed's end every 10 s. No point is restorable around a write during a step. `restore --time` reads all later segments of an earlier release.

**Limit.** A step that starts and ends during the follower's downtime, and leaves every shard's times ascending and in the past, cannot be told from correct times.

**Tests.** `TestBaseWaitsForNodeWithClusterTime`, `TestBriefClockStepChangesNoPointInTime`, `TestLastingClockStepKeepsHistory`, `TestUnchecked*` and the seeded `TestListedPointsSurviveRandomFaults`.
The first version of the replay refused only a contradiction that crossed the requested time, and so omitted a change that was dated 4 minutes ahead.
