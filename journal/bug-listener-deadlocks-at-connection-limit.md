# The public listener deadlocked at its connection limit

**Found by** an independent test of [the budget for sockets](bug-unsent-bytes-outside-memory-limit.md), on a real process. No release had the bug.

**Symptom.** A node with `max_connections: 1000` had 960 followers that sent an empty line every 30 ms, and 40 readers that reconnected with TLS. Within seconds it stopped answering, `/healthz` included, until its restart.

**Cause.** The poller charged unread input while it held its mutex, and a charge can start a measurement, which takes the table's mutex.
An eviction held that one and waited for a socket's mutex, whose holder waited for the poller's in `addStream`.

**Fix.** The poller collects the connections, and charges them after it has released its mutex. The comment of `socketBudget` states the lock order. No cost is known.

**Test.** `TestPollerReleasesItsMutexBeforeAMeasurement`.
