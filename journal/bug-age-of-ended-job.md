# A restore counted its age from an ended job, or from a wrong clock

Fixed. It was found by an independent test of the operator's commands: `aborted_age_is_continued` and `refused_clock_fixes_age`.

| Symptom, with exit code 0 | Cause | Fix | Test |
|---|---|---|---|
| `backup restore --time "10m ago"` failed, and was aborted or replaced by another restore. Hours later, the same command returned the cluster to the first run's point. | `RecordJob` accepted any run with the same source. | An aborted run, or one that a restore has stopped, is refused, as for an import. | `TestAgeOfAnEndedJobIsNotContinued` |
| A restore was refused for a clock that was 310 s behind. After the correction, its repetition restored a point that was 310 s too early. | The job's start was the local time, and was recorded before any check. | A restore of all shards records the cluster's time. | `TestAgeOfARestoreCountsFromTheClusterTime` |

**Wrong guess.** The first version refused a run with any refusal. Many deletions cause one too, such as those of the undo itself: `TestAgeIsContinuedAfterManyDeletions`.

**Cost.** An undo with an age cannot be continued across a restore. It then needs an absolute time.
