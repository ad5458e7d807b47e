# Independent check 2

A model that wrote none of the product reviewed the changes from 74d7690 to dc5c9a7. It ran faults against dc5c9a7,
576761b, and 0fe5ada, which has the fixes. Random faults produced no wrong answer and lost no acknowledged write. The check
found one way to overwrite an acknowledged write and one crash loop. Both are fixed, and were rechecked.

## Promises checked

| Promise | Result |
|---|---|
| S1: a read returns bytes written to that key, "not found" or an error | Held |
| S2: each key is linearizable, with deletes, preconditions, HEAD and 304; versions grow | Held, apart from finding 1 |
| S3: an acknowledged write survives restarts, and k old, empty or damaged disks | Held |
| S4: a write reported `failed` is never visible | Held |
| S5: a write ID takes effect at most once, and resolves | Held, in runs of under 6 minutes |
| Offboarding, and adding and removing nodes, lose nothing | Held |
| A successful import has stored every key | Held |
| A backup has each key's state at some instant of its run | Held |
| `list` and `export` return exactly the keys of a prefix | Held |
| A shard restore gives no false 404, and versions do not decrease | Held |
| A full disk loses nothing, and a node that stops exits with 1 | Held |
| Damage found at the start or by a compaction exits with 78 | Broken by finding 2; held at 0fe5ada |
| `status --check` exits with 1 during a refill, and 2 without a majority | Held |
| A1 to A7 | Not tested |

## Method

The workload, recorder and checker are the Python programs of the [first check](independent-check-1.md), with new random
inputs. They use plain HTTP and the command line, and no code of this repository. Ten clients sent conditional and retried
writes and reads of 1,223 keys. One more thread ran, in a cycle, an import of 2,500 keys, a backup, `offboard --no-tokens`,
`node add`, a backup and `node remove`. So the node counts below are initial ones.

Meanwhile nodes were killed or paused (a minority, a majority paused, or all killed), and data directories were emptied,
replaced by an old copy or damaged. Below 5 nodes a disk was only emptied, with every other node running. Each fault was followed by a
wait for two rotations, and a disk fault also by a wait for `status --check`. The epoch was 2 s, and the relocation period
24 hours, or 20 s in two runs of 7 nodes. In two runs each node had a 200 MiB tmpfs, and one, a majority or all were filled for 5 s.
One run of 3 nodes used the first check's faults, with 100 ms epochs and no administrative command.

The checker parses each backup itself, and treats each of its keys as a read that lasts as long as the command. It detected
20 of 20 stale values and 20 of 20 invented values that were put into a recorded backup.

## Counts

| Commit | Nodes, one run each | Faults | Requests | Answered reads | Saved | Failed | Violations |
|---|---|---|---|---|---|---|---|
| dc5c9a7 | 3, 7, 20; 3 with full disks | 53 | 169,308 | 114,363 | 23,898 | 11,550 | 0 |
| 576761b | 3, 7, 20; 7 with full disks; 3 with 100 ms epochs | 115 | 396,784 | 265,008 | 59,892 | 26,842 | 0 |
| 0fe5ada | 3, 7, 20; 7 with only damage | 58 | 198,396 | 133,177 | 30,718 | 14,493 | 0 |

Every run ended with no open write and every key readable. The runs completed 59 imports, 86 backups, 36 offboardings,
35 additions and 30 removals. Three commands exited with 2: one removal while too few nodes ran, and two offboardings while the nodes of
finding 2 were down. That finding also ended the faults of the 20-node run at 576761b early.

| Directed test | Commit | Result |
|---|---|---|
| 9 of 20 nodes are lost, their shards are restored under reads, and all nodes restart with one empty disk | dc5c9a7, 0fe5ada | 299 of 299 other keys right, and no 404 or wrong value meanwhile |
| `list` and `export` of 8 prefixes in 3 rounds, with keys that are prefixes of each other, multibyte keys and deleted ranges | dc5c9a7 | 48 of 48 equal a model |
| Simulated power losses of the store, with blob rewrites made immediate | dc5c9a7 | 89 crashes, 491 rewrites, nothing lost |

## Findings

| | Severity | Finding | State at 0fe5ada |
|---|---|---|---|
| 1 | Medium | A repeated `restore --shard` did not expire the import IDs of the interrupted run. An import request, sent by the test to a paused node, overwrote a write that was acknowledged after the shard had opened. | Fixed by 54ba7b2: the late import gets 504, and the write stays |
| 2 | Medium | Pebble 2.1.7 does not check blob files at Open, and panics when it rewrites a damaged one. A node started as healthy without those copies, and later exited with 2 after every restart: 23 panics on two nodes in one run. The damage test missed it, because it scans the whole store, which a node never does. | Fixed by 2993e79, which disables value separation: no panic in four runs, and 7 exits with 78 |
| 3 | Low | No test covered a member's bound on waiting reads. | Fixed by 6c13cee: the new test fails without the bound |

## Findings of the first check

Rechecked at dc5c9a7.

| | State |
|---|---|
| 1 | Fixed. Its simulator reproduction passes. |
| 2 | Fixed. All 5 disks were replaced in turn, `status --check` exited with 1 until each refill ended, and 3,947 of 3,947 values were right. |
| 3 | Documented, not changed. On 3 nodes, one old disk still loses a write that another node missed, and its version is reused. |
| 4 | Documented, not changed. The 15 minutes count from the time in the ID. |
| 5a, 5b | Fixed. The reproductions give 400, exit code 2, and 503 from `/readyz`. |
| 5c | Fixed, by review only. |
| 6 | Still not traced. With 100 ms epochs, 706 reads got a 503 with a median of 3.6 ms, all during or after a fault that can remove the majority. |

## Changes to tests

| Change | As strict? | Evidence |
|---|---|---|
| Disk use: means instead of peaks | Yes for steady growth, not for a short spike | It fails without the watermark sweep (ratios of 1.44 and 1.52, limit 1.25), and without the merge of empty pages (1.66). |
| Retry storm | No: finding 3 | It passed without the member's bound, as did every other simulator script. |
| e025e2e: the unblocked member, and the watermark | Yes | By review. They still require the lag, the right value and the refusal. |
| e025e2e: the delayed install | Stricter on reads, weaker on Raft traffic | It reads 64 times instead of once. After a power loss it allows any refusal and any Raft message, and does not assert that only the seal commits. 6c13cee restored its case with an empty disk. |
| 1ab5b16: smaller flush budgets | Yes, but narrower | With the old budgets 36 of 100 seeds fail. With only the requirement of a flush waived, 300 of 300 pass, so it hid no safety failure. Flushes rose from 382 to 4,262 in 100 seeds. No seed now has a budget over 256 bytes. |

## Review without a finding

This is reading, not proof.

- `raft.go` and `log.go` against `doc.go`, `rawnode.go` and `storage.go` of etcd raft 3.7.0. Appends complete in order, responses
  follow the sync, an append without mutations waits for earlier ones, and only synced entries are applied. Compaction stays
  at or below the applied index, and a barrier over compacted entries makes every key wait.
- Pebble syncs a blob file and its directory before the manifest names it.
- The reset: only a reset descriptor lacks a predecessor, and members, read replicas, scans and writes refuse while restoring.
- The segmented cache holds only verified, immutable objects. The direct read path is not in these commits.
- Shortest separators, the refill, the admission limits, and the client's connection reset and repeated write.

## Not tested

- Real power loss. The data directories were in memory, and SIGKILL does not show a missing fsync.
- Network loss, partitions, floods, wrong clocks, TLS and HTTP/2.
- More than about 20 nodes, so no relays or read replicas on real processes, and no old disk from 32 nodes.
- Latency and load: the host was overloaded.
- Token revocation, `node replace`, the restore of a whole cluster, and the client libraries other than through the command line.
- Full disks at 0fe5ada, and the effect of 2993e79 on speed.
