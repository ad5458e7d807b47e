# A repetition with a slower clock was a new job

Fixed. It was found by an independent test of the operator's commands: `slow_clock_restarts_job`.

**Symptom.** An import was killed while it read its file, and was repeated with a copy on a machine whose clock was 20 s behind. It overwrote a later write and exited with 0, also with `--same-input`.

**Cause.** The oldest start with the same sample is the job. The order was that of the IDs, which have the clients' times, so the repetition's own start seemed to be the oldest.

**Fix.** The ID is a Lamport clock: a new one follows every listed start with the same sample. Sorting only the process's own start last would fail if that process were killed too.
The check for an overlap by several unnamed imports compared IDs as well. It now considers every unfinished import that has stored keys.

**Cost.** With four or more parallel imports into one prefix, one that has skipped keys fails somewhat more often.

**Test.** `TestRepetitionWithASlowerClockFindsTheUnreadJob`.
