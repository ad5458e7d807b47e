# A PUT without an ID was acknowledged with another request's result

Fixed. Found by an independent test of the fixes: `nonce-collision-acknowledges-lost-write`.

**Symptom.** Within one minute, a key got 10,000 identical PUTs, another value, and 10,000 more. 3 to 8 of the latter got `saved` with the old version instead of 428.

**Cause.** Only 24 random bits separate the derived IDs of identical requests. A request that drew a recorded ID got its result.

**First fix.** The command and the result also have a 32-bit salt. On a mismatch, the node draws another ID. Treating every recorded result as another request's would make conditional writes `unknown` after a change of leader.

**Second fix, for returned IDs.** A client that repeats or resolves a returned ID has no salt. After `unknown`, it could still find an identical request's result, with a probability of 2^-24 for each such request in the minute.
The shard cannot tell the two clients apart, so the IDs must differ. The nonce is now the time within the minute, with the node's ID in its low bits. A node uses each time slot once for a request, and never before the slot starts, so a restart needs no stored state.
The last bit is zero, which separates these IDs from those of late results. Three nodes returned 12 repeated IDs for 30,000 identical PUTs before the change, and none after it, in the same time.

These options were rejected:

- A longer ID is no UUID, which breaks programs that parse it.
- A shorter hash would confuse different requests instead.
- `expired` for every derived ID whose key has changed would break the ordinary case of `resolve`.

**What that left open.** If the cluster time steps back by over 2 s, a node draws random odd nonces for the affected requests until it has caught up, so two of those collide with a probability of 2^-23.
If a node restarts with a time that it has already used, as with a wrong clock before its first measurement, it can repeat a slot. The probability is the share of slots that the request had used: 1 in 3,500 for 10 identical requests a second on one of 3 nodes.
The salt still covers both cases, unless the outcome is `unknown` or `not_attempted`. Closing them needs a stored counter, which an old disk would repeat too.

**Cost of those fixes.** The salt took 5 bytes in a snapshot for each result. A node admitted 139,810 identical requests a second, divided by the power of two above the greatest node ID: 34,952 with 3 nodes, and 34 with 4,096.

**Final fix.** [No client gets a derived ID](writes-without-an-id.md), so only the node that drew it ever uses it, and that node always detects a collision. The time slots, the salt and the rate limit are gone.

**Tests.** `TestRequestWithACollidingDerivedIDGetsNoEarlierResult`, `TestRequestWhoseDerivedIDIsTakenIsDecidedUnderAnother`, `TestWriteWithoutAnIDGetsNoWriteID` and `TestDerivedIDIsRefusedFromAClient`.
