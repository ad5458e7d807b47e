# The repetition of a restore read an older state than its first run

Fixed. It was found by an independent test of the operator's commands: `repeated_restore_reads_older_state`.

**Symptom.** One shard of the source was down, and the archive had the others' writes since. A restore of its newest state was killed, the archive got one more change, and the repetition restored every shard as at the start of the outage, with exit code 0.

**Cause.** The newest state has each shard's last change, but the job recorded the slowest shard's time as the point to which a repetition returns.

**Fix.** The job records the time of the newest change or base that it has read, whose state has all of those. If the archive cannot restore that point yet, as during the outage, the repetition is refused, and names `--job`.

| Option | Verdict |
|---|---|
| Refuse whenever the second digest differs | On a busy cluster some shard is always ahead, so nearly every repetition would fail, with the cluster closed. |
| Continue with the newest state | The archive of the same cluster has the unfinished restore by then. |
| Record each shard's version | The record has 64 bytes. |

**Cost.** A repetition may restore the few changes that the slower shards made up to that time.

**Test.** `TestCoveringTimeHasTheChangesOfTheShardsThatWereAhead`. The script now gets the refusal.
