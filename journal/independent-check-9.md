# Independent check of the new read, write and transfer paths

A reader who wrote none of the code read what changed since 3741562 outside [check 8](independent-check-8.md), recorded clients on real
processes, and planted bugs. Nothing lost data or gave a wrong answer. Each fix below has a test that fails without it.

## Faults found

| Fault | Fix |
|---|---|
| `node recover-without` accepted a revoked token if no shard answered and half of the nodes lacked the revocation. | The node then names a file to create in its data directory. The name depends on the token, and on a nonce that lasts 15 minutes within one process. |
| A start no longer checked digests, so in a small cluster the replacement of other disks could destroy the only intact copies. | With up to 7 copies, a start checks all of its own, and the node reports itself as refilling until it has. |
| `/v1/status` gave `awaited_nodes` to a token with a prefix, and to an unconfirmed one. That told which blocked nodes are members. | A prefix gets none. An unconfirmed token, which needs them to end an outage, gets every unreachable node with them. |
| `/metrics` gave memory and disk gauges to a token with a prefix. They change faster on a member. | It gets none of them. |

For the recovery, a signature with the node's key was rejected, because the insider has a copy of it. A flag or a fixed file name could be
left behind before an offboarding. More peers do not help: an old disk is the very case in which the command is needed.

3741562 checked digests below 32 nodes. From 8 copies on, a loss needs that many damaged or replaced disks within one relocation
period, which does not justify reading every disk after a power loss.

## Recorded clients

Plain HTTP clients and both libraries read, batched, put and deleted 1,500 keys, of which 3 took half of the calls. Values had 64 bytes to 1 MiB.
Some writes were conditional, and some went to two nodes with one ID. Each run had, in random order, kills of all nodes and of pairs, pauses,
partitions, 15% loss, and slow, full, old and empty disks. Nodes were also killed during an import, an offboarding, a node change, a backup and a restore.

A new checker resolved every unknown write, ordered each key's writes by version, and bounded the instant of each. It had to detect four planted errors in each record.

| Promise | Check |
|---|---|
| S1, S4 | Each value and each 304 matches a saved write of that key. |
| S2, S3 | The bounds are consistent, also for a read of every key after a last kill. Some concurrent state explains each 404 and 412. |
| S5 | Every write resolves, and all final answers for one ID agree. |
| Import, backup, restore | The export equals the import. The backup has a state from its run for each key. No key returns to its state before the restore, and versions grow. |
| Revocation, binding, placement | No node accepts the revoked token. Answers repeat both IDs. No header, public error or log line names a member or a holder. |

| Nodes | Commit | Operations | Violations |
|---|---|---|---|
| 12 | before the fixes | 124,642 | 0 |
| 20 | before the fixes | 237,012 | 0, but one fault left it unhealthy for over 90 s, and a node removal had to be repeated |
| 20 | c82c6c2 | 123,125 | 0 |
| 5 | c82c6c2 | 196,577 | 0 |
| 9 | 1a843b8 | 111,808 | 0 |
| 17 | 1a843b8 | 82,292 | 0 |
| 16 | a136937 | 131,248 | 0 |

In the second run, other work stalled the machine's disk, and `status` said that all 20 disks were stalled. The later runs used tmpfs, the third with the same
order of faults. A kill keeps the page cache, so only the simulator lost unsynced writes. These runs had no clock steps, TLS or HTTP/2.

## Forced schedules

A seed's state fits one piece, and its values are too small to pass from holder to holder. So 2,700 seeds ran with smaller constants: pieces of 400 bytes,
snapshot writes of 1,000, appends of 2 KiB and a history of 64 entries (600 seeds), distribution from 300 bytes and time slots in every group (600), or all of those (1,500).
One failed, because a node started with a flipped bit. The bit was in a piece of an unfinished snapshot, which nothing reads.

All 42 [planted bugs](planted-bugs.md) still apply, and all are caught: 14 by a seed up to 63, and 28 by a script. Of 15 further bugs in the new code, 4 passed 200 seeds and every script:

| Bug | New script |
|---|---|
| A holder acknowledges a deferred copy before its sync. | `TestSettlementListsOnlySyncedCopies` |
| A relayed write carries no receipts. | `TestRelayedWriteCommitsItsReceipts` |
| A compaction deletes the old pieces with its first write. | `TestPowerLossBetweenTheWritesOfACompaction` |
| A start mixes the pieces of two snapshots. | `TestNodeIgnoresPiecesOfAnEarlierSnapshot` |

## Replaced tests

The tests of invalid states, urgent relocation, roster growth and the hung disk are as strict as before. The test of slow disks keeps its bound on copies, but
requires a saved write only with syncs of 1.9 s, instead of 2 s. A value over 64 KiB now takes two syncs in sequence, so it fails if most disks need 2 s for each.

## Second reading

Another reader checked these fixes, and for safety the relay standbys, the shared nonce of a write's attempts and the cache of lookup results, and found no fault in them.
That reader also forced a stale read that this check had only predicted, after a shard's reset and an old disk. It is [fixed](fencing.md#old-disks).

## What remains

- The log lines about a failed pre-copy, an invalid state and a divergence show that their node is, or is about to be, in some group. The attacker of
  the threat model reads no log after the cutoff. A random peer could log them instead, but they would then be lost in the partitions that they
  report, and would not identify the node to inspect.
- An awaited node that answers, because its disk is empty, is listed for an unconfirmed token. That takes more than k empty disks in one group. Without the system
  shard, no node can distinguish a revoked token from that of the administrator, who needs to know which disks to bring back. Listing every new disk
  too would hide members only if non-members had also lost theirs.
- `is_refilling` stays set on a node with a new disk until its groups have rotated, so it can show that the node is in some group. `node ok-to-stop`
  relies on that to keep a group within k.
