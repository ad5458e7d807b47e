# A PUT without an ID was acknowledged with another request's result

Fixed. Found by an independent test of the fixes: `nonce-collision-acknowledges-lost-write`.

**Symptom.** Within one minute, a key got 10,000 identical PUTs, another value, and 10,000 more. 3 to 8 of the latter got `saved` with the old version instead of 428.

**Cause.** Only 24 random bits separate the derived IDs of identical requests. A request that drew a recorded ID got its result.

**Fix.** The command and the result also have a 32-bit salt. On a mismatch, the node draws another ID. Treating every recorded result as another request's would make conditional writes `unknown` after a change of leader.
A client that repeats or resolves a returned ID has no salt. After `unknown`, that can still find an identical request's result, with a probability of 2^-24 for each such request in the minute.

**Cost.** 5 bytes in a snapshot for each such result.

**Tests.** `TestRequestWithACollidingDerivedIDGetsNoEarlierResult` and `TestCollidingDerivedIDIsReplaced`.
