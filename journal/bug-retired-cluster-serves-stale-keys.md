# A node that missed the retirement served stale keys

Fixed before a release. **Found by** pausing one of five nodes during `cluster retire`, writing in the successor, and resuming the node with requests in its socket. All 20 reads and all 20 listings got the old state.
Only gossip told a node of the retirement, and the shards still answered it. A node that an attacker blocks is in the same position.

The command now commits the retirement in every shard, whose members then refuse reads, watches, scans and the feed.

The first fix added a flag to the catalog floor's command. That stopped listings, but not reads: a barrier does not wait for an entry that affects no key, so the paused member answered from its own state.
The retirement is therefore a command of its own, which affects all keys.

**Test.** `TestNodeThatMissedTheRetirementServesNoKey`.
