# `ok-to-stop` approved running nodes behind a broken link

**Found by** an independent test of upgrades.

**Symptom.** With 24 nodes in 3 zones, the node in `--admin-url` lost its datagrams to and from one other zone. `ok-to-stop --batch` approved all 8 nodes of that zone, although each was ready and served.
At most 12% should be down. The check of the groups still applied, and no outage was shown.

**Cause.** One node's view defines which nodes are down. `selectBatch` puts all of those in one batch, and `checkDownShare` skips its limit if no running node stops. The command probes no public URL of a node in `DownIDs`.

**Fix.** If more nodes count as down than the limit allows, the command probes the public URLs of the approved ones. A batch omits those that answer as ready, and any other approval becomes a refusal.
The command does that alone, because a released node rejects a request with a further field, and only a client can probe public URLs.

**Cost.** Behind such a link, no node that serves can be stopped until the link works or `--admin-url` names another node. A direct caller of `/v1/nodes/check-stop` must probe by itself, as for `unready_ids`.

**Tests.** `TestStopOfAServingZoneBehindABrokenLinkIsRefused` and `TestBatchOfUnreachableNodesHasOnlyThoseThatDoNotServe`.
