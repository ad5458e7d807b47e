# The change feed made no progress with large values on a slow link

Fixed. **Found by** an independent test of the clients, `feed_stalls_on_slow_link`.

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
At 1 Mbit/s and with an outage of 95 s, that export now succeeded in 2 of 3 runs. It had failed in 2 of 2 both before and after the fix above. The remaining failure came 115 s after the outage, and its cause is unknown.
