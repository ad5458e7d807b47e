# A debt in the budget of reads stopped all new followers of a node

**Found by** floods from one address at real nodes, while another address opened watches. The bucket that all clients share could go into debt in two ways, and no client had a turn until it was paid.

| Cause | Flood | The other address, before | After |
|---|---|---|---|
| The bucket stored what was spent. When congestion divided its rate and its size by four, an empty bucket owed 3 s. | 8,000 streams of absent keys, at one of 3 nodes | 13 of 384 watches were refused or ended as `unavailable`, and the slowest took 4.3 s. | 0 of 461, and 0.8 s |
| The size of a value is known only after its lookup, and was then charged to the bucket. A burst of 64 lookups of 1 MiB values owed 10 s at 50 reads a second, which is the rate from 256 nodes on. | Two requests every 11 s, with that rate compiled in | 95 of 120 watches were refused. | 0 of 120 |

**Fix.** The bucket stores what is free, and is never negative. The cost of a value joins the backlog of one of its followers' clients, which spends its own turns on it.
A client's record now lasts until its backlog is empty. Otherwise each reconnection would get a further turn.

**Rejected.** Paying before each fetch needs no debt. But a follower of 32 large keys would then wait 5 s for them, and never get a proof within 2 s.

**Tests.** `TestReducedRateDoesNotStopReads` and `TestLargeValuesUseOnlyTheirClientsTurns`.
