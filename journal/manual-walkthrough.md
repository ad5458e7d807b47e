# A walk through the manual

**Question.** Can a reader who has only the README, `docs/`, the changelog and `--help` deploy a cluster, publish, follow a key, find a blocked node and upgrade?
The reader was a model that had written none of them, and it read no source until it had run every step, apart from the shipped configuration files and the first lines of the recipes.

**Answer.** Yes, with the guesses in [the second table](#what-the-manual-lacked). No write was lost, and no read was wrong.

## What ran

The version was `0e33f9cc`, installed from the archive of `scripts/release v0.1.0`. Each node had its own network namespace on one heavily loaded machine, in three zones, with TLS from a private authority.
Each step ran once, so the times are examples and not measurements.

| Step | Result |
|---|---|
| The README's demo | It took 57 s. The frozen layout missed 530 of 1,946 reads, and the moving one 0 of 1,939. |
| The local cluster, and a fourth node | As documented |
| Deployment of 9 nodes | `status --check` exited with 1 at once, and with 0 after 8 s. |
| The recipes in Bash, Python and PHP | All three published into one index, and manifests verified after a key rotation. |
| A watch in the command line, Node.js, Go, Python and the example page in Chromium | A write reached all five within 0.4 s of the start of `put`. The packages were installed outside the checkout. |
| A block of the command line's node | It printed `disconnected` after 1.8 s, and `current` after 2.6 s. |
| A block of one public port | `status --check` named the node at once, and `top` at its next run 45 s later. The alert fired within 6 minutes. |
| A block of all of that node's traffic, and 1,180 reads/s at another | After 10 s, `top` named both nodes, the address and the key. Both alerts had fired after 2.6 minutes. |
| A write and a read of one key about once a second, throughout the blocks and the flood | 469 of 469 were right. The slowest pair took 1.05 s. |
| The upgrade of 6 nodes from `c3d337a` | The first read succeeded 4.1 s after the stop began. The export of 20,001 keys was identical, and the old token worked. |
| A rolling upgrade to a `nextformat` build with the playbook, a rollback, an upgrade with the loop of `docs/nodes.md`, and the finalization | The three passes took 36, 42 and 13 s. 534 of 534 pairs of a write and a read were right. The old program then refused its directory. |
| A continuous backup, and the undo of an overwrite, a deletion and a creation | The export was identical to the one before them. |

## What the manual lacked

| Where the reader stopped or guessed | Change |
|---|---|
| The playbook restarted a node, called it not ready a minute later, and stopped. Its `/readyz` request ignored `SHIFTKV_CA_FILE`, which its other tasks use. | It uses that file. |
| No page said how a client or a recipe trusts a private authority. There are five different settings. | `docs/clients.md` has a table. Teaching the recipes `SHIFTKV_CA_FILE` would have covered only three of the programs. |
| The PHP recipe said only "no node answered" for an untrusted certificate. | It prints curl's error. |
| No page said how to add the Go client to a project, or that `newsroom.py verify` needs a token. | Both are documented. |
| Against `c3d337a` nodes, the new command line failed to write with "The key is invalid", and `token list` showed a limited token without its prefix. | The changelog says to keep the old one until the nodes are replaced. |
| `status --check` exited with 0 for a fully blocked node, but with 1 for a blocked public port. | The table of exit codes says so. |
| The alert for node 0's public URL had the label `node="8"`, which is the prober. | Its summary names the blocked node. |
| The dashboard counted blocked and flooded nodes, but named none. Its graph of dropped connections omitted the refused handshakes that its figure counts. | Three new graphs show the failing nodes, the busiest nodes and slow reads. Legends have node IDs, and the graph matches the figure. |
| The example's `--planned-nodes 4096` gave 9 nodes 128 shards, for which `plan` warns of 915 kB/s of maintenance. | The example is smaller, and `docs/sizing.md` names the cost. |
| `get` retried an untrusted certificate until its timeout, and `ok-to-stop` approved a second node of 9, both against the text. | The text is corrected. |

## The design pages against the code

The reader then compared `docs/protocol.md`, `docs/transport.md` and `docs/guarantees.md` with the code. It read nearly all of `tstore`, `lease`, `clustertime`, `restore` and `transport`, but only the comments and constants of
`index`, `pstore`, `maintenance`, `feed` and `refill`. It did not check the relay's cache, or the figures on floods and overload. These statements were wrong or misleading:

| The page said | The code |
|---|---|
| Below about 128 nodes, 10% cannot break a known group. | They can at 100 nodes, where a group has 19 members. `plan` shows no such size from 3 to 99. |
| A new group takes the first nodes that answer. | It keeps the random order, so that speed is no advantage. |
| A reset asks, and a lease counts, every node that has ever joined. | Both omit removed nodes. |
| The system shard's members replace a clock sample that gives no result. | They do so only if most of the sample is silent, and not if it disagrees. |
| A Raise syncs the fence set. | It syncs only the term. |
| A group shrinks "not below 3". | That is an exception for a group of 4. |
| A group rotates once a sixth of its members are silent. | It must be 10 s old. A restarted leader also causes a rotation. |
| The first reply resumes a suspended member. | It needs a majority. |
| Every queue of the transport grows with `memory_limit`. | Three bounds do, and the others are fixed. |

## Not run

- **Grafana** is neither in Debian nor in the available part of conda-forge, so the dashboard has still not been seen rendered. Its queries ran against Prometheus 2.42 with the data of the attack.
- **systemd and containers** had no running engine. The unit's installation commands ran up to `node init` as the user `shiftkv`, and `systemd-analyze verify` accepted the unit. The playbook ran with local connections and its own restart command.
- **PyPI** was unreachable, so the Python package was built with conda-forge's setuptools and `--no-build-isolation`.
