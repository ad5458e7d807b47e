# New nodes without TCP to the old ones joined, and ended large writes

**Found by** an independent test of the operator's commands.

**Symptom.** Three nodes joined three others through a firewall that passed only UDP. Every write of 200 KB then failed, while `node add --wait` and `status --check` exited with 0.

**Cause.** Readiness needs only datagrams, and each join raised the number of copies that a write needs. Afterwards each node had a stream to some peer, so none reported a block.

**Fix.** Before its first join, a node checks its streams to the active nodes. While they are blocked it stays joining, logs why, and is listed by `status`. A cancelled drain needs no such check, because small writes may need that node.

**Cost.** One [check](bug-slow-link-counts-as-blocked-tcp.md) of up to 4 s for each attempt.

**Open.** A block that later divides the nodes of [one zone](bug-tcp-block-between-zones.md) is not reported. Requiring streams to most of a sample of peers was rejected without being built: it multiplies the traffic of each report,
and in a small cluster it marks healthy nodes for the faults of others, which prevents the removal of those.

**Tests.** `TestNewNodeJoinsOnlyWithPeerTCP`. `TestBlockOfStreamsBetweenTheHalvesOfOneZoneIsReported` is expected to fail.
