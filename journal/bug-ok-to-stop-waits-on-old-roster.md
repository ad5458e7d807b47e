# `ok-to-stop --wait` probed the nodes of an old roster

**Found by** the independent test of the operator's tools: `test2-tools-ok-to-stop-waits-on-old-roster`.

**Symptom.** A rolling restart that enabled TLS, or during which a dead node was removed, waited without end.

**Cause.** The command read the roster once, so it counted an old URL or a removed node as down. `node replace` likewise waited for the refill of a node that had been removed meanwhile.

**Fix.** Each poll reads the roster, at the cost of one request. The other waits already read what they compare.

**Test.** `TestWaitForAStopFollowsTheRoster` in `internal/cli/manage`.
