# One truncated request ended a Go read

**Found by** the independent test of the clients.

**Symptom.** `Get` returned `malformed-request` with no retry.

**Cause.** A 400 without the request ID counted as final, although the node had not received the request that the client sent.

**Fix.** It counts as a failed attempt, as it did in JavaScript.

**Cost.** None.

**Tests.** `TestGetRepeatsRequestThatAProxyCut` in `client`.
