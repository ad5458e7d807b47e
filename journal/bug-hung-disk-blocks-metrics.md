# A hung disk blocked `/metrics`

**Found by** an independent test that froze a node's file system during large writes.

**Symptom.** If Pebble was writing its manifest, every scrape hung until the disk continued, while the node served reads and `/readyz`. `status --check` reported the disk correctly.
By the rules in `deploy/alerts.yaml`, the failed scrapes fire `ShiftkvNodeDown`, or `ShiftkvManyNodesDown` below 21 nodes, instead of an alert about storage.

**Cause.** `Store.GetStatistics` called `pebble.DB.Metrics`, which waits for the manifest's lock.

**Fix.** One goroutine at a time makes that call. A scrape waits 200 ms for it, and otherwise exports the last size.

The same test had a lead, without a trigger: any goroutine can run the event loop, and net/http recovers a panic. The loop would then have kept its owner, and the node would have hung while `/livez` answered.
The loop now repeats the panic on a new goroutine, which ends the process.

**Cost.** While the disk hangs, a scrape takes 200 ms longer, and `shiftkv_storage_disk_bytes` is outdated.

**Tests.** `TestStatisticsWaitForNoWriteOfTheManifest` and `TestPanicOfATaskInAnHTTPHandlerEndsTheProcess`.
