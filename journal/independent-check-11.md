# Recorded histories with watches, the feed and an upgrade

## Problem

The handshake, the hedges and barriers, the encoding of states and pages, the retention of values and the tokens all changed after bbe4acc0.
A reader who wrote none of that recorded what clients sent to real processes and got back, and checked the record. **No write was lost, and no answer was wrong.**

## Method

The load and the checker share no code with `shiftkv-lab`, apart from the Go client, which sends a fifth of the requests. Nodes are killed, paused, cut off and slowed, lose power, and restart with old, empty, damaged or full disks.

| Promise | Check |
|---|---|
| S1 to S5 | Each key's reads, batches, lists, exports, backups, writes and resolutions must be linearizable. Every write is resolved, and every key is read at the end. |
| W1, W2 | Each `change` counts as a read from its request on, and each `current` as a read of all keys from its `as_of_ms` on. Streams resume on other nodes. |
| C1, C2 | Two cursors must have each saved or observed version once, in order, before the `complete_until` that covers it, and must end equal to the final reads. |
| The upgrade | The cluster and its clients are c3d337a's. Amid the faults, all nodes are killed and start the new program. One history spans both. |
| Large imports and restores | The commands are killed and repeated. Exports, running consumers and one that starts late must have the expected keys. |
| A1, A3, A4 | 4 of 40 nodes, chosen from an earlier layout, are blocked while leaders crash. |
| A7 | No request may fail from 10 s after the last fault on. |

The checker reported each of 14 errors that were planted in a record, 6 of them in watches and the feed.

## Runs

| Commit | Runs | Result |
|---|---|---|
| 89f5c53d | 7 with faults, on 3 to 40 nodes, 2 of them upgrades | 178 faults, 95,382 saved writes, 869,792 observations and 158,434 changes: no violation |
| 89f5c53d | 1 attack | 107,381 reads without a miss, and a load ratio of at most 1.64 |
| 89f5c53d | 3 with a retention of 2 to 20 s, on an overloaded host | **All three missed A7, and two were incomplete.** See below. |
| f1a87777 | 3 of imports and restores, with 30,000 to 150,000 keys on 3 to 20 nodes | No violation |
| 6fe5333b | 6 with faults, on 5 to 40 nodes: 2 upgrades, 2 short retentions, and 1 with joins, removals and revocations | 175 faults, 125,474 saved writes, 994,922 observations and 212,605 changes: no violation |
| 6fe5333b | 1 attack, and 1 of imports and a restore with 80,000 keys | 110,047 reads without a miss, the longest in 218 ms; no write over 5 s; a load ratio of at most 1.69. No violation. |
| b3fc535a | An upgrade on 18 nodes, and a retention of 2 s on 5 | 36 faults, 23,403 saved writes, 203,104 observations and 35,521 changes: no violation |

Cursors expired only in the runs with a short retention, and each with an explicit error.

## What failed

- **An overloaded host.** Other work raised its load average to between 70 and 300 on 32 cores. One run had 9 refused writes after its faults, and two had hundreds of errors.
  Those two also left writes unresolved, because each resolution took 180 ms and the load allowed 40 s for all. So most keys of one, and some of the other, were not checked.
  With 240 s and twice the requests in parallel, and on a quieter host, the same seeds passed every check at 6fe5333b. The first passed at b3fc535a, in a shorter run. That the host caused the errors is likely, and not proven.
- **A wrong rule of the checker** took the acknowledgement of a write without an ID for a read, and so reported overwritten changes. The two records were checked again without it.

## Not covered

W3, A2, A5, A6 and A8 to A10, rolling upgrades, successors, archives, the limits and prefixes of tokens, and clusters above 40 nodes.
