# The change feed made no progress with large values on a slow link

Partly open: see [the last section](#an-outage-can-still-fail-an-export). **Found by** an independent test of the clients, `feed_stalls_on_slow_link`.

**Symptom.** With 16 shards and values of 1 MiB at 2 Mbit/s, `changes --follow` printed 0 of 20 changes in 240 s, and kept the link full.

**Cause.** Its 8 parts shared the link, so each response exceeded a node's 15 s, and all started again. A response could also have 2 MiB, whatever size the request named.

**Fix.** The parts use [the window of the scans](bug-parallel-scans-share-slow-link.md). A request for a small response gets room for only one largest change beyond that size. The feed now keeps up with an export over an equal link.

**Cost.** Each reduction of the window discards up to 14 s of downloads, and the parts then poll in turn until fast responses have enlarged it.

**Test.** `TestFeedWithLargeResponsesCatchesUpOverASlowLink`.

## One unavailable shard then stopped the others

**Found by** an independent test of that fix, `down_shard_holds_feed_window` and `outage_during_download_stops_feed`. The previous release did not have it.

**Symptom.** With one of 4 shards down and a reduced window, the feed printed 0 of 12 readable changes in 270 s, and left the link idle.

**Cause.** A request kept its share of the window through all retries, for 2 minutes, although it got only 503s. A 503 after an interrupted download also counted as a slow link.

**Fix.** A request that is refused 5 s or more after it got its share, and has no download in progress, releases that share and continues. A refusal without a download reduces no window. Scans follow the same rule.
The first script now gets 10 of 10 changes in 125 s, with no idle link, and in the second a write arrives within 1.6 s.

**Rejected, by reasoning.** Ending the request at a refusal would cancel a hedge that a slow, healthy node is about to answer. Releasing at the first refusal would let one faulty node overfill the link.

**Cost.** Each unavailable part still holds the window for about 5 s of each timeout. Its first response after the outage is outside the window, and can make one download too slow.

**Test.** `TestUnavailableShardsDoNotHoldTheDownloadWindow`.

A test of this fix, `outage_overfills_slow_link`, found that after an outage of all shards every refused scan downloads at once, fails after 15 s, and has too little timeout left for its turn.
So the first such attempt does not count against the timeout, which can double it (`TestScansOverASlowLinkOutlastAnOutageWithinTheirTimeout`). An outage that ends in the last 15 s of the timeout still fails them.
At 1 Mbit/s and with an outage of 95 s, that export now succeeded in 2 of 3 runs. It had failed in 2 of 2 both before and after the fix above. The remaining failure came 115 s after the outage.

## An outage can still fail an export

Open. With a build that logs each share of the window, that script failed in 1 of 5 further runs, 68 s after the outage.

**Cause.** `runDownload` renews a timeout only once, and `handleFailure` can use that renewal too early. A request that has had a download, and has released its share after a refusal,
ends with `errWindowReduced` at its next network error, such as the timeout of an attempt at a paused node. The failed scan went through these steps:

| Seconds after the start of the outage | Event | Remaining timeout |
|---|---|---|
| 0 | The outage interrupts its download. | |
| 14 | An attempt times out, and the scan uses its renewal. | 102 s |
| 34 | It gets a share again, and is refused until the outage ends at 95 s. | 102 s |
| 109 | Its download is too slow, because 5 other scans have resumed too. The 75 s since its share count. | 28 s |
| 135 | It has the window alone, but 11 of its 12 attempts start a download, and share the link. | 28 s |
| 163 | The timeout expires. | 0 |

In each of the 4 successful runs, one or two scans had used their renewal early too, but had enough time left. A page of 1 MB took 11 to 47 s in those runs, where the link needs 8 s.

**Not tried on real processes.** A renewal after every refusal makes the test below succeed, but a shard that keeps alternating between refusals and interrupted downloads would then have no timeout.
This code has had two patches, so the next change should be one of design: for example, count only the time without progress, and start no hedge while a download progresses.

**Test.** `TestScanOutlastsAnOutageThatInterruptsItsDownload` is the expected failure. It scripts the other downloads as a slower link, and its control has no interrupted download.
