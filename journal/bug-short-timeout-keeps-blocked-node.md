# A short timeout kept a client at a blocked node

**Found by** the second independent test of the clients: `clients-short-timeout-keeps-blocked-node`.

**Symptom.** With a timeout of 250 ms, 20 of 20 writes were unknown.

**Cause.** Only the end of a round counted against a node.

**Fix.** An unanswered call also leaves the nodes of its pending attempts.

**Cost.** A cancelled call can cost a new connection.

**Tests.** `TestShortTimeoutLeavesAnUnresponsiveNode`, and `sdk/js/test/slow-network.test.ts`.
