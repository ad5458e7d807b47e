# A delayed request made a watch flap for 30 minutes

**Found by** an independent test of the clients: `delayed_watch_request_flaps_status`.

**Cause.** The request's delay shortens every proof of its stream. Each expired just before the next, and the gap was shorter than the stream's fixed jitter.

**Fix.** A stream is replaced at its fourth lapse. They need not be consecutive, because heartbeats vary from 1.45 to 1.75 s. Four take over 5 s, so the replacement resets the backoff.

**Cost.** A follower whose requests always take over 1.4 s reconnects about every 6 s.

**Test.** The trace "a stream is replaced if its proofs keep expiring before the next arrives".
