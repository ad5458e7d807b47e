# Alerts stayed silent during a total outage, disk damage and a divergence

**Found by** a review of the rules that had never fired (KB79). Prometheus 2.42 scraped real clusters of 3 to 11 nodes every 15 s, with a `metrics` token.

| Fault | Cause | Fix |
|---|---|---|
| After a power loss, 4 of 5 nodes returned, and every shard waited. `ShardsUnavailable` did not fire in 7 minutes. | Only ready nodes surveyed the shards. | Unready nodes do too. It fired after 160 s. |
| A bit flipped in a copy, before a restart or on a running node. `DiskDamaged` did not fire. | Only failed reads counted, and the block was replaced before any read. | A counter of repaired blocks, which the rule also notices at a first scrape. It fired after the restart. |
| Ten of 11 disks were old, and shards diverged. They counted as available. | No metric had that state, or that of a full shard. | Two gauges and rules. `ShardsDiverged` fired within 20 s of the holder's return. |
| The exposure age omitted the shards that did not answer, and so could be too low. | | The gauge is absent then. |

The other 18 rules fired unchanged, except that the two waits of an hour were 3 minutes, and the exposure threshold was 1.5 times a relocation period of 2 minutes.

| Fault | Alerts |
|---|---|
| 1 of 3 nodes killed, before [such a cluster rotated](bug-small-cluster-stops-rotating.md) | `ManyNodesDown`, `ZoneDown`, `NodeDown`, `RotationStalled`, `GroupNotRotating` |
| Another one restarted | `NodeNotReady` |
| 3 restarts, then all killed | `NodeRestarting`, `NoNodeScraped` |
| All disks full, and all copies of one value damaged | `StorageOverloaded`, `WritesFailing`, `ReadsFailing`, `ReadsSlow` |
| A certificate for 3 days; another version | `CertificateExpiring`, `VersionsDiffer` |
| 500 requests a second at one of 7 nodes; 32 excess connections a second | `LoadImbalance`, `ConnectionsDropped` |
| `relocation pause` | `RelocationPaused`, `ExposureAgeHigh` |

After a rolling restart, no alert was pending or firing on 5 healthy nodes, in runs of 18 minutes before the fix and 13 after it. All 29 queries of the dashboard returned data.

**Not verified.** `ShardsFull` has only unit tests. The dashboard was not rendered in Grafana. The machine allows 20,000 open files, so `LimitNOFILE=65536` was not tried, nor was the advice on the neighbor table.

**Tests.** `internal/server/node/cluster_metrics_test.go`, `TestDamageThatNoReadFindsIsCounted` and `deploy/alerts_test.yaml`.
