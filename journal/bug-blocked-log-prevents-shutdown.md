# A blocked standard error or a hung disk kept a node from stopping

**Found by** an independent test of liveness, `liveness/blocked_log_prevents_shutdown`. With a stalled log collector, administrative
actions hung, and the node still ran 20 s after SIGTERM. So did a node whose fsync hung.

**Cause.** Every goroutine, the event loop included, wrote its log lines itself. Closing the store had no timeout.

**Fix.** Lines go through a queue of 1 MiB. Those that do not fit are counted, and an error line in their place gives the count.
Audit entries are still in `audit_file` and the system shard. A node that has not stopped 15 s after its `shutdown_delay` exits with code 1,
which is as safe as a crash.

**Cost.** A killed or panicking process loses the lines that are still queued. A blocked output delays the exit by up to 4 s.

**Tests.** `TestNodeServesAndStopsWithBlockedStandardError` in `cmd/shiftkv`; `TestLogQueueCountsTheLinesThatItDrops` and
`TestStopTimeoutEndsAHungNode` in `internal/cli/setup`.
