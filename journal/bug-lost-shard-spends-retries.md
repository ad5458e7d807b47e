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

## It also closed connections

On 512 real nodes, each generator's new connections rose from 250 to 1,000 a second while a shard was down. A node may fail such a read only after 1.5 s. The Go client timed out a late attempt after 1 s,
and took an attempt of that age for a sign that its idle connections were dead. Both limits are now 2 s. In `TestErrorsOfALostShardCloseNoConnection`, 20 reads had opened 109 connections.
That run was not repeated, and the cost in descriptors during an overload was not measured.
