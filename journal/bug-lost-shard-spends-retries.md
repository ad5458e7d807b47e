# Reads of a lost shard spend the retries of other reads

Fixed. **Found by** single misses in the simulator's attacks on a hot shard, and reproduced with scripted nodes.

**Symptom.** A client has read keys of a shard that is down. Its next read, of another shard, gets `unavailable` from a node that cannot reach its peers. It then makes
only two more attempts in 2 s, and misses if those reach such nodes too.

**Cause.** One limiter pays for all retries of a client. A read that has had an error response must leave 4 of them, so that a lost shard cannot take what reads at
unresponsive nodes need. The lost shard's reads keep the balance at those 4. So every read with an error response is left with its free attempt each second.

**Fix.** The error names its shard, and each shard has its own limiter, which an answer restores. A read of another shard survives 11 errors. One of the lost shard makes 4 attempts, and so does any read whose
error has no shard while those keep failing: a batch, a `HEAD`, or one through a failing proxy.

**Cost.** With an eighth of the reads at a lost shard, the model has 1.47 attempts a read instead of 1.40.

**Test.** `TestReadAfterAnErrorRetriesAlthoughAShardIsLost`.
