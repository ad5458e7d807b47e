# A repeated restore, undo or import was a new job

Fixed. Found by independent tests of restores, and by trying the public reports of other systems.

**Symptoms.** Each repetition exited with 0.

- A restore of a running archive, or with `--time "30s ago"`, failed while it opened the shards. Its repetition deleted the keys that were written since. So did that of a restore that was killed after its last commit.
- The repetition of `restore --prefix`, or of an import without a checkpoint, reverted the writes since the first attempt.
- The repetition of `undo --since "20s ago"` took the thief's first values as genuine, and stored them.

A restore that was killed just before its last commit instead exited with 1 for ever.

**Cause.** The identity of a restore included the archive's point, which moves, and was ignored after the last phase. The other commands recorded nothing.

**Fix and cost.** See [One rule for repeated commands](jobs.md).

**Tests.** `TestRepeatedCommandCompletesItsJobAndKeepsLaterWrites` kills nine forms of these commands after each of their requests, and `TestEveryCommandIsRepeatedOrHasNoJob` keeps its table complete. `internal/integration/job_test.go` has the refusals.

**A wrong guess.** The first version of that test expected a restore of all shards to keep the writes after its first commit. An open shard accepts writes until it learns of that commit, and an uninterrupted restore reverts those too. Its start is the closing of the last shard.
