# A Node.js watch flapped at a round trip of 500 ms

Fixed. **Found by** an independent test of the clients, `node_watch_flaps_on_distant_link`.

**Symptom.** With TLS and no fault, 4 of 4 followers reported `disconnected` about 20 times in 40 s. Browsers, Go and Python did not.

**Cause.** A probe opens the connection, so that no handshake shortens the stream's proofs. Node.js frees that connection only in an immediate callback, and the watch request came earlier, so it opened another.

**Fix.** Where `setImmediate` exists, the request waits for it. A timer was rejected, because a hidden tab delays timers. The script now shows no lapse, and there is no measured cost.

**Test.** "a stream uses the connection of its probe" in `sdk/js/test/watch.test.ts`.
