# Recorded histories of restores, resets, imports and offboarding, in pairs

## Problem

Most bugs of this project were where two features meet, or where a command is interrupted and repeated. [The previous check](independent-check-11.md) ran watches and the feed under faults, but never in one history with a restore or a reset.
A reader who wrote none of the code listed the promises, recorded what clients sent to real processes and got back, and checked the record. **No answer was wrong, and no write was lost beyond a reset's documented loss.**

## The promises

The labels S, A, W and C are those of [the guarantees](../docs/guarantees.md) and [the feed](../docs/changes.md#promises). The brief's five promises are S2, S3, S4, A1 and A3.

| Promise | Checked here |
|---|---|
| **S1, S2.** Each key is linearizable, with conditions, deletes and "not found". So is each result of a batch or a listing. | Yes |
| **S3.** A saved write survives power loss, and k old, empty or damaged disks in a group. Beyond that, errors. | Up to k |
| **S4, S5.** A failed write is never visible. All attempts of a write, with or without an ID, take effect at most once, and an ID resolves for 15 minutes. | Yes, for the length of a run |
| **A1, A3, A4.** With 10% blocked, new keys are read in 2 s, the load ratio is at most 4, and 99% of the writes take at most 5 s. | On 24 nodes |
| **A7.** The cluster is normal 10 s after the faults. | Weakly: see below |
| **A2, A5, A6, A8 to A10.** Old keys, fan-out, maintenance traffic, floods, overload and isolation | No |
| **W1, W2.** A follower gets saved values in order, and `current` means at most 3 s behind, also across restores. A wrong `resume` is ignored. | Yes |
| **W3.** A change reaches 99% of its followers in 1 s, and all in 10 s. | On 24 nodes |
| **C1, C2.** A cursor has each saved change once, in each key's order, with its token, before the `complete_until` that covers it. Otherwise it expires explicitly, for a documented cause. | Yes |
| **`shiftkv changes`** repeats lines only after a kill, and locks its cursor file. | Yes |
| **An import** never overwrites a write from after its start, stores each key once, has stored every other key when it finishes, and has no effect after its end. | Yes, named and unnamed |
| **A backup or export** has each key's state of some instant during it. | Yes |
| **A restore** can be repeated, ends with the backup's state, raises the versions, expires write IDs and stops imports. With `--prefix`, it is an import. | Yes, from files |
| **A reset** keeps the newest state that a survivor knows to be committed, expires the cursors, and opens only after the old group has stopped answering. | Yes |
| **Offboarding** can be repeated, runs beside clients, and ends the person's writes and feed. | Yes, but not its claim about exposure |
| **Nodes** join and leave while the cluster serves, and an approved stop leaves every value readable. | Yes, but see the findings |
| Upgrades, archives, undo, salvage, successors, the rights and limits of tokens, the audit log, the peer transport's security, monitoring, and the JavaScript and Python clients | No |

## Method

The load and the checker share only the Go client with the product. Clusters have 4 to 24 nodes, which are killed, paused, cut off and slowed, lose power, and restart with old, empty, damaged or full disks.
Meanwhile, restores, imports in parts, offboardings, joins and removals run concurrently. About half of the restores, imports and offboardings get a timer that sends SIGKILL, SIGINT or SIGTERM, and they are repeated after it.

An import or a restore reports no versions. So one cursor with `include_overwritten` supplies them, and **each version must be explained** by a saved write, a write with an unknown outcome, an import or a restore with that value and token.
The explained versions then enter the check of linearizability as ordinary writes, and a watch's events and a mirror's last state enter it as reads.
Other cursors start amid a restore, lag, discard responses, or read the whole history at the end. Followers reconnect with outdated versions, added keys and another stream's `resume`.

The checker can fail:

- It reported each of 28 errors that were planted in a record, 20 of them in watches, the feed, batches, imports and restores.
- A build in which a restarted member recovers from any majority got 173 violations, from 14 old or empty disks on 12 nodes.

## Runs

| Commit | Runs with faults | Faults | Saved writes | Observations | Changes in feeds | Complete restores: all keys, a prefix, a shard | Violations |
|---|---|---|---|---|---|---|---|
| 46657d86 and bc2952a2, while the checker grew | 10, one without faults | 227 | 141,161 | 1,067,737 | 687,101 | 37, 48, 2 | 0 |
| bc2952a2 | 7 | 128 | 55,068 | 650,526 | 289,697 | 12, 25, 2 | 0, and one finding |
| b3044c5d | 7 | 122 | 66,958 | 709,677 | 350,964 | 16, 16, 2 | 0 |
| 1ca7b6dd | 12 | 182 | 111,814 | 1,204,224 | 741,758 | 15, 20, 2 | 0 |

The last row covers the [recovery from current members](bug-restarts-after-zone-loss.md) and the feed's move in an offboarding. In five of its runs, k members of a bare majority returned with old or empty disks, and then reached mostly the members that had missed its writes.
With 4 or 6 nodes, those two sets make no majority, so only the runs on 5, 12 and 13 nodes could have lost a write in that way.

Four resets followed the kill of a majority, and lost no acknowledged write. In four others, the majority was only cut off from its peers, and kept saving writes until its lease ended. The reset lost the last write of 18 to 36 keys, as documented. No follower's version decreased.

## Three recent changes

| Change | Result |
|---|---|
| The lock of the cursor file | A second command is refused through links, relative paths, a replaced file and a paused holder, and is accepted after each of four signals. 150 overlapping commands printed 25 changes once each. |
| The batch rule of 17babf45, on 3 nodes that grew to 52, with one absent | Once the shortfall is counted, the batch is refused, whereas the parent commit approves it. After the repair, with 5 nodes absent, five batches were approved, and no read failed. |
| The hedge of large fetches of b3fc535a, on 24 nodes | Two or seven holders were blocked, blocked for TCP, limited to 50 KB/s, delayed by 600 ms, lossy or paused. In two runs at a high CPU priority, all 2,600 single attempts for 300 KB or 1 MiB succeeded, the longest in 516 ms. |

## Findings

- **A batch is approved while pages are uncounted.** That is a case of [a known issue](bug-batch-stops-last-copies.md) which had not been run, and one absent node is enough. It causes explicit errors.
- **A repeated restore exits with 1** if the interrupted one had opened its last shard, and says that the restore is complete. That protects later writes, but the manual omitted it, and the driver repeated the command without end. The driver now takes that message for a success, which the checker verifies.

## Deadlines on an overloaded host

Other work kept the load average between 50 and 300 on 32 cores. Safety does not depend on that, but the deadlines did:

| Check | At a high CPU priority | At the normal priority |
|---|---|---|
| 2 of 24 nodes blocked, while leaders crash | Two runs: 66,992 reads without a miss, the longest in 210 ms. No write over 5 s, and a load ratio of at most 1.38. 90 of 16,400 changes reached their follower after over 1 s, the last after 3.4 s. | Two invalid runs, with the generator 0.3 s and 4.4 s late: 4 and 21,152 of the reads under attack missed. |
| Large fetches with two impaired holders | No miss | 13, 1 and 4 of 600 timed out in three runs, and none of 800 in a fourth. Without any fault, the median was 56 to 184 ms in those three, against 14 to 17 ms. |
| A7 | One run on 18 nodes: no error | 16 of 35 runs had errors 10 to 16 s after the faults, mostly a few dozen refusals as `overloaded`. The worst had 646, on 18 nodes, and its seed passed at the high priority. |

That the host caused these misses is likely, and not proven.

## Wrong rules of the checker

- It expected a write ID from the future to outlast a restore. But a restore expires the ID of every saved write.
- It dated the start of a prefix restore by the token's first change, which in one run was a late request of the killed attempt before. The writes that the restore overwrote all preceded those that it kept, with the boundary about 130 ms after the process's start.
  So "the command's start" is the commit of its run, as for an import.
- It allowed no expiry of a cursor on disks with under 1 GiB free, where the feed keeps only 10 s.

The records were checked again, or the runs repeated, with the corrected rules. For the 2 s before a majority is lost, the checker accepts any of a key's states as the reset's result.

## The repetition after the last fixes

All three checks ran again at `06791430`, together and beside other work, at load averages of up to 255. No later commit changes the product's code.

| Check | Result |
|---|---|
| These histories | No lost write or wrong answer, and all 28 planted errors were found. Four runs missed deadlines, which this load cannot judge. **One violation of progress:** see below. |
| [Upgrades, old data, archives and tokens](independent-check-13.md) | All 19 checks passed. |
| [The reproduction scripts](independent-check-14.md) | 125 of 126 cases had their expected exit code. `restore_without_overwrite_loses_write` could not complete its schedule at a load of 255, and exited with 0 at a load of 32. The six large cases were not repeated. |

**A repeated `offboard` never completed** with `--wait-timeout 40s`. Each of three attempts moved pages steadily, at about one a second, and had 26 to 42 left at its end. The next attempt records a new cutoff, and so starts the move again.
With the same seed on a calmer machine, a move took 9 to 15 s, and all four offboardings completed. The command has no timeout by default, and prints an `exposure` command that waits for the same cutoff. The manual said only to repeat it, and now says that.

The histories then ran once more at `e24edaf3`, alone on the machine and with a new seed. All 15 checks passed, with no violation and **no missed deadline.** The checker found 27 planted errors, and the record had no entry for the 28th.
