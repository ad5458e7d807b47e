# Independent check of the reproduction scripts and the operator's tools

An independent check ran the reproduction scripts at 8dd7625, except that of large clusters, and put faults between the commands
and small real clusters. Nothing new lost data or gave a wrong answer.

## Reproduction scripts

Each of 100 scripts ran once with its default flags, on a busy machine, and 89 exited with 0. Two show known issues:
`frozen_clocks_keep_lease_after_reset` and `kb14_kb16_minority_or_restart_stops_shards`. The other nine meet a changed interface, and their adapted copies exit with 0.

| Script | Exit code, and its cause | Adaptation |
|---|---|---|
| `offboard_skips_last_step` | 1: `exposure` certifies no typed time. | It certifies the printed cutoff, and compares the times itself. |
| `all_addresses_changed` | 1: it sets `peer_listen`. | It sets `peer_addresses`. |
| `import_part_overwrites_write` | 2: a part needs `--id`. | It runs `import start`, and `import finish` must succeed. |
| `kb4_first_node_serves_alone` | 2: a cluster of one cannot grow. | One copy has three first nodes, and another grows under the released program. |
| `saved_write_fails_after_restore` | 2: the restore waits 4 minutes for the writer's clock. | The script's limit is 480 s instead of 170 s. |
| `revoked_admin_token` | 2: a write without an ID returns no `write_id`. | That write has an ID. |
| `replicas_diverge_permanently` | 2: a repeated write without an ID gets 428. | Each write has an ID. |
| `aborted_streamed_upload_is_stored` | 2: its first upload has no size. | That upload has `Shiftkv-Size`. The aborted one ran with and without it, over HTTP/1.1, HTTP/2 and haproxy. |
| `kb8_kb15_all_copies_in_one_zone` | 2: no write is acknowledged during the cut. | It checks every acknowledged write, and 60 more after the cut. `--large-zone` passes unchanged. |

That check wrote the last four copies. A second one compared them with the originals: three only add a header, and the fourth also checks the writes of the cut. None ran on a program with the bug.

`scrapes_sustain_outage` ran at 6c360b3, on 256 nodes, and exited with 0: no read failed after the partition.

## Administrative commands

A proxy forwarded each action and replaced its first response with a 502, or sent it to two nodes. That covered the creation and revocation of tokens,
`relocation pause` and `resume`, `rotate`, `node rekey`, `add` and `remove`, and `offboard`, also with a new token, but no restore.
No token or node was created twice, and no success was false. The audit log has one entry for each repetition.

| Fault | Fix |
|---|---|
| A large request filled a slow uplink, so its probes timed out, and the attempt was abandoned. Creating 1,000 tokens at 128 kbit/s took 41 s and sent 661 KB. | A request above 16 KiB has no probes. It takes 26 s and sends 423 KB, like the released program. |
| After a lost response, the revocation of one's own token took effect, but reported only a 401. | The error says so, and how to finish. |

Both fixes have a test that fails without them.

## Health checks and provisioning

- `status --check` exits with 0 behind a load balancer, and with a private authority, with or without `--ca-file`. On a node behind a load balancer, it [warns falsely](bug-check-on-node-behind-balancer.md).
- At an MTU of 1,500, none of 156 checks failed with 0% or 2% of the datagrams lost. With 10%, none reported a small MTU, but 34 of 70 warned of inactive nodes, as did 23 of 72 of the released program.
- A repeated `node init` changed no file after two key replacements, with another zone, with any one file missing, or with only the data directory left.
- With `log_format: json`, every line of three nodes was JSON without duplicate keys, and so was a failed start. `node targets` listed each node.
