# A watch on a slow link restarted its values without end

Fixed, except with TLS. **Found by** an independent test of the clients, as a lead: `watch_streams_starve_each_other`. The previous release has it too.

**Symptom.** With two streams and a value of 100 KB in each, at 0.07 Mbit/s, no client got a value in 120 s. The status stayed `disconnected`.

**Cause.** A client leaves a stream that carries under 8 KiB a second without a proof, and the next one starts the value again. The streams of a watch share one link, so each was too slow.

**Fix.** Each stream that ends without a proof halves that rate for the next, down to 1 KiB a second. A proof restores it, so a follower still leaves a node that becomes slow.

| Go client, one run each unless two figures | 2 streams at 0.07 Mbit/s | 20 streams at 0.5 Mbit/s, which needs 32 s |
|---|---|---|
| Before | 1 of 2 values in 120 s | 112 s |
| Keep a stream while all streams together reach the rate | Not run | 69 and 75 s |
| Halve the rate, which was chosen | 45 s | 87 s |

The other option would keep a stream at a flooded node for as long as any other stream is busy.

**Cost.** After three streams without a proof, a follower can stay at a node that sends only 1 KiB a second, until that node's first proof. Each large change on such a link first costs the failed streams.

**Open.** TLS delivers only whole records, of up to 16 KiB, and a client waits at most 3 s for the next bytes. So a stream under about 5 KB/s still restarts its value, as the independent test `watch_over_tls_restarts_value` showed.
A longer wait would also delay the departure from a blocked node, and smaller records were not tried. `TestWatchAcceptsWholeTLSRecordsOnASlowLink` is the expected failure.

**Tests.** `TestTwoStreamsShareALinkThatSufficesForOne`, `TestStreamLeavesASlowNodeWhileAnotherIsBusy`, and one each in JavaScript and Python.
