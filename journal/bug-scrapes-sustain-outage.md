# Scrapes sustained an outage after a partition

**Symptom.** With 256 nodes on one machine, each scraped every 15 s, a partition of 5 s stopped most reads for as long as the scrapes went on.

**Cause.** A node without a shard confirmed a scrape's token by collecting a report from every node, and each report made a sync and opened TLS streams. The n² handshakes saturated the processors, so the shards stayed unreachable.

**Fix.** [Bounded fan-outs](fan-outs.md). The same schedule now fails none of 800 reads after the partition, and the cluster accepts 48 TCP connections a second, against 49 before it. That was one run, at a load average of 48 on 32 cores.

**Test.** `TestMonitoredClusterKeepsToItsBudget`.
