# A blocked log stopped the follower

**Found by** a test of other projects' public bug reports (`blocked_log_stops_continuous_backup`).

**Symptom.** With a full pipe as its output, the follower wrote no base, archived nothing after an outage, and ignored SIGTERM.

**Cause.** It printed its messages synchronously.

**Fix.** One goroutine prints from a queue of 1,000 reports. Further ones are dropped and counted, and the exit waits 1 s for the queue.

**Test.** `TestFollowReporterDoesNotWaitForOutput`.
