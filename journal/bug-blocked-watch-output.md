# `shiftkv watch` stayed current while its output was blocked

**Found by** an independent test of the clients: `blocked_watch_output_stays_current`.

**Cause.** One goroutine printed the changes, and only then the status.

**Fix.** `Update.GracePeriod` says how long the copy without the update is current, and a timer reports `disconnected` after it. Polling `GetStatus` is not enough: it counts the update that is being printed as delivered.
With `--json` the status is a line of the blocked output, in order, and has its time.

**Tests.** `TestBlockedWatchOutputIsDisconnectedAfterTheGracePeriod`, `TestGracePeriodEndsWithTheProofBeforeTheChange`.
