# New nodes without TCP to the old ones joined, and ended large writes

**Found by** an independent test of the operator's commands.

**Symptom.** Three nodes joined three others through a firewall that passed only UDP. Every write of 200 KB then failed, while `node add --wait` and `status --check` exited with 0.

**Cause.** Readiness needs only datagrams, and each join raised the number of copies that a write needs. Afterwards each node had a stream to some peer, so none reported a block.

**Fix.** Before its first join, a node checks its streams to the active nodes. While they are blocked it stays joining, logs why, and is listed by `status`. A cancelled drain needs no such check, because small writes may need that node.

**Cost.** One [check](bug-slow-link-counts-as-blocked-tcp.md) of up to 4 s for each attempt.

## A block that divides one zone later

Each node's check passes with one stream to its own side. Requiring streams to most of a sample from every node was rejected without being built: it multiplies the traffic of each report,
and in a small cluster it marks healthy nodes for the faults of others, which prevents the removal of those.

The node that collects the reports now checks its own paths to 8 random peers, one by one. It has their reports, so it ignores a peer that reports a fault itself.
If at least two paths still fail, it marks those peers, or itself if it is on the smaller side. That needs no new message.

**Cost.** Up to 16 more handshakes for each collection. From 10 nodes on, a check can miss the block: with equal halves, 4% of them do, by calculation.

**Open.** Above 32 nodes, `status --check` uses the nodes' periodic probes, and makes no such check. `node list` and `ok-to-stop` do. One sample a minute took the collector to 1.2 handshakes a second
in `TestMonitoredClusterKeepsToItsBudget`, against a budget of 1.

**Tests.** `TestNewNodeJoinsOnlyWithPeerTCP` and `TestBlockOfStreamsBetweenTheHalvesOfOneZoneIsReported`. `TestBlockOfStreamsBetweenTheHalvesOfALargeZoneIsReportedPeriodically` is expected to fail.
