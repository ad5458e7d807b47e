# Rolling upgrades

## The problem

Each of six format changes stopped all nodes, and could not be undone. An upgrade from `cc7fc4f` that was tried node by node gave 503s, logs that blamed the network,
a `status --check` that exited with 0, and a directory that the old program then refused. Three things stood in the way:

- A node dropped every message of another format, and most messages were tuples of a fixed length.
- Digests hashed the current encoding, and digests of two formats never contradicted each other. A mixed cluster would have had no divergence detection.
- A program relabelled the data directory when it opened it.

## Encoding two formats

| Option | Outcome |
|---|---|
| Pass the format to every encoder | Rejected. Hashes need it too: the digests of pages, records and results, derived write IDs, and the first catalog, which every node computes itself. Each shard would also have to hash its whole state again at the seal. |
| Encode the newest form, and cut the tuples for an older format | Rejected. It has the same problem, and it hides a missing gate by dropping data. |
| Add only new types | Rejected. Likely features, such as expiry, need a field in `Record`, which most types contain. |
| An extension after each top-level value | Rejected for the same reason. |
| Omit a new field while it is zero | Chosen. An encoding depends only on its value, so no signature changed, and equal states have equal digests in every program. |

msgp has no such option for tuples. A generator of about 200 lines runs it as a library, and prints one encoder for each length of an extended type.
Those types are excluded from inlining, since a parent would otherwise encode their fields itself. Their decoders clear the later fields first, because callers reuse values.

The gate is then "do not set the field", which an encoder cannot enforce. So a receiver checks, by reflection, that a message uses nothing later than its label.
The plans are built at start-up, and are empty for a type without additions. A build with one format compiles the check away.

## Activating a format

The finalization is one field of the catalog's settings. Gossip alone would be too slow: a node could get a page or a descriptor of the new format before the catalog,
store it, and then be rolled back. So every message carries its sender's active format, and a receiver adopts that, and queues its disk record, before it handles the message.
Disk writes are ordered, so that needs no sync and no change of the storage layer. Raising the version in `IDENTITY` instead would have needed a barrier between that file and the database.

A group takes the format that was active when its draw started, as part of `DrawOrder`. That type already made a group rotate, passed to the next leader with the pre-copy, and reached resets.
So rotation needed no change. The probes carry the new format, which excludes old programs without a further rule.

## Old nodes after the finalization

| Option | Outcome |
|---|---|
| Keep talking to them in the old format | Rejected. Any reply may contain a new descriptor or page, so each handler would need a fallback. |
| They exit | Rejected. `status` could not tell them from blocked nodes, and a supervisor would keep restarting them. |
| They run, and exchange only a notice whose encoding is frozen | Chosen. To the protocol that is a partition, so safety needs no new argument, and does not depend on the checks of `finalize`. |

The cost is that blocked old nodes stay down after the attack moves on. The limit of 12% bounds that, and the operator's page says so.

A race between the check and a rollback remains: a node can go back just as the commit happens. It is then down, with an intact disk, or refuses to start if that disk has the record.
A rollback under `ok-to-stop` has a reservation, which the check counts, and on which the commit is conditional.

## Wrong guesses and failures

- A group first answered a command of a later format with `StatusMalformed`, on the assumption that only a bug could send one. But a coordinator can know the successor while its write relay and an old member do not, and the write would have failed. It is now a refusal, which is retried. Reading the code found this, and 900 seeds had not.
- An old node at first kept sending. Each of its gossip requests would have drawn up to 64 descriptors that it could not read.
- A program two formats ahead would have finalized the upgrade by accident, had it started at its own oldest format. It starts at the newest that it knows to be finalized, and waits.
- The first mixed seeds could leave two of five nodes on the old program for three minutes, and one of 300 missed its minimum coverage. An old program after a finalization now ends like any other fault.
- Against real processes of `c3d337a`, `upgrade status` printed "format 0" and "complete". It now says that there is no rolling upgrade from there.
- "A node with the wrong program is behind a partition" is right for the protocol, and was wrong for the operator's guards. They took unreachable for lost, so `node remove --lost-shard` removed a running old node of a real cluster with its copies. They now ask whether a node runs.
- Among nodes of `c3d337a`, an upgraded node's writes blamed the clocks, and its reads gave no cause. A node that has not been ready since its start now adds its peers' format to such errors. `status --check` through an old node still exits with 0, because that node reports the upgraded ones only as unreachable.

## Evidence

Six gates were removed one at a time.

| Defect | Found by |
|---|---|
| The coordinator sets the new field of a command in any group. | The seeds, and the scripts that write before the finalization |
| The state machine applies the new rule in any format. | The golden file of the rules, the seeds and the scripts |
| A flush writes pages in the program's newest format. | The seeds and the scripts |
| The disk does not record the active format. | A unit test, the seeds and the scripts |
| A reset group does not adopt its format. | One script |
| The digest names the program's format, as it used to. | Only the golden file, because simulated old nodes share the code |

`internal/sim/upgrade_test.go` has a script for each of these defects of other systems, as a survey summarized them: a new leader's entries (Consul 2889), a new snapshot or entry after a downgrade (Consul 11430, etcd 11362),
an old program that starts during the finalization (CockroachDB 24670), an unavailable node that blocks it (CockroachDB 162303), a lower replica count (CockroachDB 98094),
an old member's wrong state (etcd 20793), and an irreversible version (Kafka's KIP-1155).

| Run | Result |
|---|---|
| 7,500 seeds with mixed programs: 4,000 plain, 1,000 with large buffers, 1,500 past the bound and 1,000 with an operator | No failure |
| A simulated finalization with a tenth of the nodes old and blocked, under 200 requests a second, at 64, 256 and 1,024 nodes | Every shard had adopted the format after 2.1, 2.2 and 2.3 s. No request failed, and the slowest read took 39, 78 and 64 ms, at most 1 ms more than before the finalization. |
| `TestRollingUpgradeUnderLoad`, six processes | Five runs of about 80 s passed. Four logged their histories' sizes, from 11,200 to 13,350 operations. |
| A copy of the tree with a real format 8, with fields of six kinds in three types, and the example as format 9 | Format 7's golden file still matched. The simulator had assumed that clusters start at format 7, which is fixed. The larger `Write` also exceeded the decoder's limit on allocations, which a fuzz test reported. |

The cost was timed in 30 alternating rounds on eight reserved cores of a busy machine. A message is encoded, decoded and dispatched. The table has the least and the median time in ns.
The slowest rounds took up to twice as long as the fastest, so differences of under 10% say little. The number of allocations is the same in all three.

| | Before | One format | Two formats, not finalized |
|---|---|---|---|
| A read request | 373, 455 | 389, 491 | 417, 527 |
| A proposal of 1 KiB | 1,793, 2,334 | 1,837, 2,342 | 2,059, 2,798 |
| Encoding its entry and disk record, and decoding it | 2,190, 2,666 | 2,123, 2,588 | 2,366, 3,066 |

A whole read costs about 70 µs of CPU time on three nodes, and a write about 280 µs. No end-to-end comparison was run.
