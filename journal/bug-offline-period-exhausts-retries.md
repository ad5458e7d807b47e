# After an offline period, one crashed node delayed a read by 2 s

**Found by** the second independent test of the clients: `clients-offline-period-exhausts-retries`.

**Symptom.** Reads took 2.01 s instead of 0.01 s.

**Cause.** Refused connections had emptied the retry limiter.

**Fix.** A first attempt without a response is replaced outside the limiter, at most once a second.

**Cost.** Up to one more attempt a second for a client's reads, and for its writes, during an outage.

**Tests.** `TestFirstConnectionFailureIsReplacedAfterAnOutage`, and `sdk/js/test/slow-network.test.ts`.
