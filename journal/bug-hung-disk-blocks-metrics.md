# A hung disk blocks `/metrics`

**Open. Found by** an independent test that froze a node's file system during large writes.

**Symptom.** If Pebble was writing its manifest, every scrape hung until the disk continued, while the node served reads and `/readyz`. `status --check` reported the disk correctly.
By the rules in `deploy/alerts.yaml`, the failed scrapes fire `ShiftkvNodeDown`, or `ShiftkvManyNodesDown` below 21 nodes, instead of an alert about storage.

**Cause.** `Store.GetStatistics` calls `pebble.DB.Metrics`, which waits for the manifest's lock, and `serveMetrics` has no timeout.

**Suggested fix, untested.** Read the size of the files in the background, and export the last value.

**Test.** `TestStatisticsWaitForNoWriteOfTheManifest` is an expected failure. It blocks one write of the manifest, and finds the call waiting for that lock in a goroutine dump.
