# Running the operations pages on real processes

The problem: the unit, the alert rules and most documented procedures had tests, but had not run as the docs describe them.
node-changes.md has growth, and node changes under attack.

All runs shared 8 cores and one disk with other work, and used loopback in network namespaces. The load was a Go client with
values of 1 kB. Half of its reads went to 20 keys, and half of its writes to new keys. It checked each value against the last
acknowledged write, read back each write at once and each key at the end, and counted the reads that missed 2 s.

## systemd

systemd 252 ran as PID 1 of a Debian 12 tree under `systemd-nspawn`. The unit ran one node of 7, from the release archive.

The first start failed with exit code 78: the documented `umask 077` leaves `cluster.yaml` at mode 0600, so a copy made by root is
unreadable for the node. The docs now use `install -o shiftkv`. The directory for shell completion was missing too.

| Check | Result |
|---|---|
| Exit code 78 | No restart |
| Start | Returns after 0.3 s, ready after 1.8 s, on port 443 |
| Stop | 2.3 s. `/readyz` gave 503 while a read was answered, and a put whose body was incomplete at the signal was saved. |
| SIGKILL, 3 times | Ready again after 5.3 to 5.5 s |
| Sandbox | Only `CAP_NET_BIND_SERVICE`, seccomp, read-only root, no `/home` or `/root`. `systemd-analyze security` gives 1.5. |
| `node rekey`, `process_*` metrics | Work in the sandbox |
| Data in `/srv` | Fails as read-only, and works with the documented override |
| Load | 0 of 6,695 reads missed, and 0 of 638 writes failed or were lost |

The node got 20,000 file descriptors, the limit of the host, so `LimitNOFILE=65536` is unverified. `Type=notify` was rejected
without a trial: the first node of a cluster would block `systemctl start` until its peers run.

## Prometheus and the dashboard

**The dashboard has not been rendered in Grafana**, of which no package was available. Prometheus 2.34 scraped a loaded cluster of
20 nodes over TLS, and all 29 queries of the 18 panels returned data from its API, with `$__rate_interval` set to 1m. Six were always
zero: nodes not ready, relocation paused, relayed reads, replica reads, dropped connections and recoveries. The sample
configuration lacked `tls_config` for a private certificate authority.

12 of the 18 rules fired, with unchanged thresholds:

| Fault | Alerts, and minutes until they fired |
|---|---|
| One zone killed, 5 of 20 nodes | `ManyNodesDown` 2, `ZoneDown` 2, `NodeDown` 10 |
| One node killed and started 3 times | `NodeRestarting` 1 |
| 7 more killed | `ShardsUnavailable` 2.5, `ReadsFailing` 2.5, `WritesFailing` 5, `ReadsSlow` 5.5 |
| All killed | `NoNodeScraped` 2.5 |
| 1 of 3 killed, in another cluster | `RotationStalled` 10, `GroupNotRotating` 15 |
| `relocation pause` | `RelocationPaused` 60 |

Over 19 minutes, 8 of them without the zone, 0 of 118,998 reads missed and none of 11,457 writes failed or was lost.

## The procedures

Two runs, at 5bf78d8 and d4fef3c, had 20 nodes with TLS on both listeners, at 220 reads/s and 20 writes/s. In all, 0 of 101,614 reads
missed or were wrong, and none of 9,290 writes failed or was lost.

| Procedure | Result |
|---|---|
| 40,000 tokens from a file | 7.9 s and 5.9 s |
| `offboard`, after a copy of every node's directory | 26 s and 15 s. Three tokens of one chain went from 200 to 401 on all 20 nodes. No old key stayed in the roster. One copied node, started at its old address, answered no read, write or status. |
| Rolling restart | 29 s and 26 s |
| Backup, verify, restore into 5 nodes | The 5,000 imported values were equal. A truncated file was refused. |
| Lost disk | Healthy after 60 s |
| Lost zone, `node remove` | 14 s and 11 s |
| SIGKILL of all nodes, without load | The 5,000 values were equal after the restart |

The greatest peak memory of a node was 158 MiB and 181 MiB. In a separate run, 40,000 tokens took nodes from 24 MiB to between 52
and 118 MiB.

Both programs ran from a release archive and from a `file://` clone, and the packed npm file ran the documented example. The
restore of one shard was not repeated here, nor was `scripts/check-deploy`.

| Confusing | Change |
|---|---|
| An `http` URL for a TLS listener retried for 60 s, and said only "EOF" | The error names `https` |
| An unknown authority, the public port in `--admin-url`, `--cluster cluster.yaml` | Each error names the flag to change |
| `SHIFTKV_TOKEN_FILE` overrides the token of `--cluster`, so a restore got 401 | Documented. The other order would silently replace a limited token with the administrator's. |

Of 144 variants of the token, import, roster, configuration and secret files, none caused a crash. Token files with CR line endings
were refused, and now parse. Keys and prefixes keep their Unicode form, because they are bytes.
