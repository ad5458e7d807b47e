# Reads of one blocked key failed the other keys of its shard

**Found by** reasoning (KB92), and shown by an independent test of liveness, `liveness/blocked_key_fails_healthy_keys`: 750 ms after
reads of a key with blocked holders began on a node, a new key got 503 there, on 15 of 15 nodes.

**Cause.** The breaker took unanswered reads for a silent shard after 0.5 s, but a member searches for a copy for 0.9 s.

**Fix.** A backlog or a timeout starts a check: a read that passes a barrier and needs no copy. The breaker opens only if that is unanswered
for 400 ms too. Counting distinct keys was rejected, because an insider can block many keys, or a page.

**Cost.** One more read at a time for each node and silent shard. On a quiet node the breaker opens up to 1.5 s later.

**Test.** `TestReadsOfABlockedKeyDoNotFailOtherKeys` in `internal/sim`.
