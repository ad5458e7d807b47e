# Slower hedges lengthened the tail of reads

**Open. Found by** a review of loosened tests (KB96, KB97).

**Cause.** `379e95e` made clients hedge later and less, and raised the tests' limits to match. With 12% of the nodes unresponsive or lossy, the model's p99.9 is 205 to 233 ms
against the earlier limit of 100, and 1,059 ms for cold readers against 600. A read reaches its 16th node after 1,600 ms instead of 1,480. None of these reads misses 2 s.

**Attempts.** [Each faster schedule](hedge-storms.md) collapsed a half-busy cluster, which breaks A1. [The connection race](connection-race.md) meets the cold limit in Go, with 460 ms. A browser has 940 ms.

**Tests.** The earlier limits are expected failures in `TestPolicyMeetsTheStricterLimits` (`internal/protocol/hedging`) and `TestReadReachesSixteenNodesInTime` (`client`).
