# Reads of a lost shard spend the retries of other reads

Open. **Found by** single misses in the simulator's attacks on a hot shard, and reproduced with scripted nodes.

**Symptom.** A client has read keys of a shard that is down. Its next read, of another shard, gets `unavailable` from a node that cannot reach its peers. It then makes
only two more attempts in 2 s, and misses if those reach such nodes too.

**Cause.** One limiter pays for all retries of a client. A read that has had an error response must leave 4 of them, so that a lost shard cannot take what reads at
unresponsive nodes need. The lost shard's reads keep the balance at those 4. So every read with an error response is left with its free attempt each second.

**Why it is open.** The error does not say whether the node or the shard is at fault. More free attempts would multiply the load of a lost shard, or of an overloaded cluster.
A limiter for each shard, or an error that blames the node, would separate the two. [The model](client-policy.md) misses about 1 in 10,000 such reads, within the target of 99.9%.

**Test.** `TestReadAfterAnErrorRetriesAlthoughAShardIsLost` is an expected failure.
