# The status was healthy while a rolled-back node lacked a listed copy

Fixed. **Found by** simulator seed 3000000000058, at 0941ead and 354a9cb.

**Symptom.** The status reported no refill and no missing copy, but `key-00342` listed node 9, which lacked the copy. `ok-to-stop` and `node remove` rely on that report.

**Cause.** A node reported the result of its last [comparison of receipts](bug-late-reference-lists-missing-copy.md), which was up to 30 s old.

| Time, s | Event |
|---|---|
| 254.78 | Node 9 syncs a copy for a relocation. |
| 254.84 | It restarts from an image without that copy. Its number equals the committed one, so it counts as verified. |
| Before 255.44 | The relocation commits, with a higher receipt. |
| 273.31 | The status is healthy. The next comparison is due at 284.8 s. |

**Fix.** Between its first and its second scheduled comparison, a node compares again before it answers a request for the cluster's health.

**Rejected options.**

- Reporting a refill until the second comparison would add 30 s for each node to a rolling restart.
- More frequent comparisons would only shorten the interval.
- Comparing for every report would cost one request for each node and shard in each status.

**Cost.** For about 30 s after a start, a report takes one request to each shard, and up to 250 ms longer.

**Limits.** The report uses the last result if the shard does not answer in 250 ms, or if another report compared less than 5 ms times the node count before.
A reference that commits after the second comparison is found by each health check in a cluster of up to 7 nodes, at one request for each node and shard (`TestReportOfASmallClusterCoversAReferenceOfAnyDelay`).
In a larger one, where a write has at least 5 copies, only the periodic comparison finds it.

**Tests.** `TestReportCoversAReferenceThatCommitsAfterTheHoldersRollback` and `TestReportUsesTheLastComparisonIfAShardDoesNotAnswer` in `internal/sim`.
