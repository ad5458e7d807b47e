# Reads timed out for up to 20 s after a NAT lost its state

**Found by** an independent test of the clients (`dead-idle-connections-fail-reads`).

**Cause.** A timeout closed no other connection of the Go client. So each hedge and retry took another dead one from the pool, and none dialed.

**Fix.** Once an attempt has timed out or lasted for a second, the client closes that node's connections that have been idle since before it started.

**Cost.** A slow answer can cost new connections. The first read after the loss can still time out.

**Test.** `TestReadsResumeAfterIdleConnectionsAreDroppedSilently`.
