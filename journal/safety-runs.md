# The long safety runs

| Run | Commit | Result |
|---|---|---|
| Simulator | `dc5c9a7` | 100,640 seeds and 36.4 million operations, with no failure |
| `chaos.yaml`: 64 processes on 4 machines for 30 minutes | `e269c22` | No violation. 98.21% of 2,742,812 operations succeeded, through 6,153 rotations, 816 kills, 12 kills of all nodes, 1,028 pauses, 92 wipes and 113 old disks. |
| The same | `b204d5c` | No violation. 97.71% of 2,738,303 operations succeeded, through 5,873 rotations. |
| `power-loss.yaml`: 3 of 8 machines, then all of them twice | `f3cf5ad` | No violation in 112,230 writes. All 10,000 keys were read back. |
| The same, after the changes to syncing and storage | `0fe5ada` | No violation in 111,369 writes. All 10,000 keys were read back. Latency was not yet normal 19 s after the fault phase. |

One more power-loss run at `0fe5ada` was inconclusive. It had 2 cores for each machine instead of 4, and one load machine of
2 cores instead of three of 8. After the first outage the clients' retries held the request rate at four times normal, which
looks like the collapse in `journal/overload.md`. The load machine was saturated, and made no final read.

A gap: so that every seed flushes, none draws a budget of `recent` above 256 bytes.

## Memory

With a garbage collection target of 50%, `insider.yaml` peaked at 79.3, 80.2 and 79.8 MiB at `dc5c9a7`, against a limit of 80.
The target is now 30%. The margin is still thin (`docs/performance.md`).
