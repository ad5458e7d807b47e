# A slow or distant link counted as blocked TCP

**Found by** an independent test of [the check between zones](bug-tcp-block-between-zones.md).

**Symptom.** With 100 to 150 ms or 10 Mbit/s between zones, healthy nodes reported blocked TCP. `status --check` failed, and `ok-to-stop` and `node remove` were refused.

**Cause.** The check needed the echo of an 82 KB ping within 1 s, and repeated that ping meanwhile. One `status --check` of 7 nodes sent 10.5 MB between the zones.

**Fix.** The check transfers nothing. A node opens a new stream to a peer and closes it after the handshakes, and a ping with one byte of padding asks the peer to do the same in the other direction.
It reports a block only if datagrams were answered for 8 round trips while one direction completed no handshake. The check before a first join runs for 4 s instead of 1 s. The same `status --check` sends about 0.25 MB.
An open stream is no evidence, because it outlasts a new firewall rule, and its queue can be long.

**Cost.** Two TLS handshakes for each check. A fault that passes handshakes, which [now have 9 KiB of padding](bug-large-packets-dropped.md), but no data is not reported.

**Second fix.** Above about 100 ms, 8 round trips exceeded the 1 s of a check, so it missed a real block. A check now takes up to 12 times the [distance](distance.md) of its peers, and at most 4 s.
The collector of the reports waits accordingly, so with zones 150 ms apart and a node down, `status --check` takes about 4 s instead of 1.5. Above about 330 ms a block is still missed.

**Tests.** `TestSlowTransfersDoNotCountAsBlockedStreams`, `TestReportNamesTheNodeWhoseStreamsAreBlocked`, `TestConcurrentStreamProbesSucceed`, `TestStreamProbeFailsWithoutAListener` and `TestBlockOfStreamsIsReportedOnADistantLink`.
