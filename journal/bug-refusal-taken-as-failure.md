# A visible write was reported as failed behind a proxy

**Found by** the independent test of the clients: `clients/failed_write_visible_behind_nginx` (KB21, and the second half of KB94).

**Symptom.** After 2 of 3 nodes crashed behind nginx, Go's `Put` returned `failed` for 7 to 25 of 48 writes that were visible.

**Cause.** The Go client, and JavaScript with `fetchSendsOnce`, took `not_attempted` as proof about a whole attempt. It describes only the proxy's last transmission.

**Fix.** A write is `failed` only if the shard says so, or if the call made the ID and sent no byte. `fetchSendsOnce` is removed, because no program can know that of every proxy.

**Cost.** A write with a wrong token is `unknown` (exit code 6), after one more request. Its error still names the cause.

**Tests.** `TestWriteOutcomes` in `client`, and the outcome cases of `sdk/js/test/write.test.ts`.
