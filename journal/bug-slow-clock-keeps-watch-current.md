# A slow clock kept a delayed watch current

**Found by** an independent test of the clients: `slow_clock_keeps_delayed_watch_current`.

**Symptom.** After 70 s with a clock that ran 8% slow, a follower was `current` 5 s after a revocation.

**Cause.** The drift accumulated for the stream's life. A proof from the future showed it, but the client only reduced that one proof to the present.

**Fix.** Such a proof moves the stream's start back by its excess. Replacing the stream instead has the same bound, and would cost a connection every few seconds, so it was not built.

**Limit.** With such a clock, the error is the latency of the last correcting proof, plus the drift since. A delay that grows exactly as fast as the clock drifts changes nothing that the client can observe. The manual now names this dependence.

**Test.** The trace "the drift of a slow clock does not extend later proofs".
