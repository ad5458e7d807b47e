# Searching roster changes, resets and disk damage

**Problem.** The simulator's seeds never changed the roster or reset a shard (KB9, KB105), and independent tests had found losses on both paths.

## Design

Seeds from 3 × 10^12 add an operator. The earlier families draw the same faults as before.

- **The operator calls `admin.Service`,** because a copy of its checks would test only the copy. That code uses goroutines and timers, so a seed runs in a
  `testing/synctest` bubble. Virtual time advances only while all goroutines block, and concurrent calls start in the order of their shards.
- **A restore is a read and a write of each key in the history.** The read starts at the backup, or at the last entry that a running survivor had applied.
  The write ends when the shard opens. The unchanged checker thus decides what was kept, the order of versions, and whether the lost group was fenced.
- **Every step must complete.** It is retried for 12 s under faults, and then for 2 minutes without new ones. CI also requires each procedure and each kind of damage to occur.

## What it found

| Seeds of the first 3,000 runs | Failure | Cause |
|---|---|---|
| 8 | One write was both `saved` and `failed`. | [A bug](bug-reset-group-fails-saved-write.md) |
| 1 | A lost shard refused its reset. | [A bug](bug-stateless-successor-refuses-reset.md) |
| 2 | A listed copy was missing, and the status was healthy. | The [known delay](bug-late-reference-lists-missing-copy.md) until the holder next compares its receipt. The audit now allows it. |
| 1 | A node never became ready. | Its old disk and old cluster file named only removed peers. The operator now supplies a new file, as the runbook says. |
| 1 | The fence had no quorum. | It counts an earlier removal until the shard has rotated, as documented. The operator now waits for that. |

A first audit also failed on damage that a running node had not read. The simulated disk has no background check, so such nodes restart before the audit.

## Planted bugs

The first audit retried for 2 minutes, and missed the first two of these. It now also runs without retries, after each removal and after damage to an idle cluster.

| Planted bug | Failures in the 100 seeds of CI |
|---|---|
| An old disk is not refilled. | 19 |
| Damaged copies start no refill. | 17 |
| A lease never expires. | 11 |
| A reset discards the survivors' state. | 4 |
| A removal checks neither copy counts nor refills. | 3 |
| A removal omits only one of those checks. | 0 for each |
| The fence waits 1 s. | 0 |
| A lease from an outdated roster counts. | 0 |

So the last three depend on scripted tests. The last two ran only with the first audit.
