# `ok-to-stop` approves running nodes behind a broken link

**Open. Found by** an independent test of upgrades.

**Symptom.** With 24 nodes in 3 zones, the node in `--admin-url` lost its datagrams to and from one other zone. `ok-to-stop --batch` approved all 8 nodes of that zone, although each was ready and served.
At most 12% should be down. The check of the groups still applied, and no outage was shown.

**Cause.** One node's view defines which nodes are down. `selectBatch` puts all of those in one batch, and `checkDownShare` skips its limit if no running node stops. The command probes no public URL of a node in `DownIDs`.

**Suggested fix, untested.** Probe the public URLs of the batch too, and count a node that answers as running.

**Test.** `TestStopOfAServingZoneBehindABrokenLinkIsRefused` is an expected failure.
