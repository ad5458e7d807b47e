# A breaker stayed open after its fault

**Found by** an independent test of liveness, `liveness/breaker_stays_open_after_fault`: 30 s after a partition, 30 of a batch's 32 keys got 503.

**Cause.** Only the answer to a client's request closed a breaker, and concurrent requests failed while that one ran.

**Fix.** A breaker without a running request closes 2 s after the last unanswered one.

**Cost.** Requests for a lost shard that are over 2 s apart each wait for their timeout.

**Test.** `TestBreakerOpensForASilentShardAndClosesWithoutRequests` in `internal/sim`.
