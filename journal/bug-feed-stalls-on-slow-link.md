# The change feed made no progress with large values on a slow link

Fixed. **Found by** an independent test of the clients, `feed_stalls_on_slow_link`.

**Symptom.** With 16 shards and values of 1 MiB at 2 Mbit/s, `changes --follow` printed 0 of 20 changes in 240 s, and kept the link full.

**Cause.** Its 8 parts shared the link, so each response exceeded a node's 15 s, and all started again. A response could also have 2 MiB, whatever size the request named.

**Fix.** The parts use [the window of the scans](bug-parallel-scans-share-slow-link.md). A request for a small response gets room for only one largest change beyond that size. The feed now keeps up with an export over an equal link.

**Cost.** Each reduction of the window discards up to 14 s of downloads, and the parts then poll in turn until fast responses have enlarged it.

**Test.** `TestFeedWithLargeResponsesCatchesUpOverASlowLink`.
