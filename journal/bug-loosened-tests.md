# Tests that were loosened or removed

**Found by** a review of the history.

| Number | Change | Now |
|---|---|---|
| KB96 | Eight limits of the hedging model | Those of `overload-onset` and `overload-2x` are restored, and pass. The others are expected failures, of [the tail](bug-slow-hedges-lengthen-tail.md) and of [overload](bug-overload-collapse.md). |
| KB97 | A read's 16th node after 1,600 ms, not 1,480 | An expected failure of the tail |
| KB97 | The read limit's 105 and 315 free slots, not 10 and 220 | Kept. They are exact results of the formula for its target latency, so the test is as strict. The earlier target [collapses in a flood](bug-overload-collapse.md). |
| KB99 | A memory gate of 256 MiB | Kept: the requirement changed. |
| KB100 | The tests of the client's window | They went with the window. `TestReadReachesSixteenNodesInTime` shows that a read reaches over ten distinct nodes, if its retry budget is not spent. |
| KB101 | The hot key's test had 8 shards, not 16. | It passes with both. 16 is the easier case, with load ratios of 1.3 against 1.7 to 1.9. |
| KB102 | The urgent relocation test spared the leader. | It crashes the original holder again, and in a second case the leader. Both pass: the script had sent its requests to the crashed node. |
| KB102 | The fence test separates 6 nodes, not 7. | Kept. A reset with 7 [gave a stale read](fencing.md), so the earlier test required unsafe behaviour. `TestOldDiskOfAConfirmingNodeGivesTheOldGroupNoLease` requires its refusal. |
| KB103 | `TestSnapshotWithMalformedSuccessorDoesNotPanic` | It is the case "successor in no shard" of `TestInvalidStateIsDiscarded`. |
| KB103 | `TestClusterTimeAmongNodesOfEarlierRelease` | It went with the support for peers older than the first release. |
| KB103 | The join test started at two nodes. | It starts at one again, and passes. |
