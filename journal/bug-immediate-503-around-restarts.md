# Immediate 503s around restarts with 100 ms epochs

**Found by** [the first independent check](independent-check-1.md) (KB58): on 3 nodes, 1,986 reads got a 503 within milliseconds. The second check counted 706.

**Not shown at 2dc48ef.** Three real nodes ran with 100 ms epochs on tmpfs. One plain HTTP reader for each node paused 10 ms between reads, and never retried. Killed nodes restarted within 2 s.

| Nodes killed | Rounds | 200 | 503 within 100 ms | Slower 503 | Last 503 started, after the restart |
|---|---|---|---|---|---|
| 0 | 3 | 2,308 | 0 | 0 | |
| 1 | 24 | 23,949 | 0 | 0 | |
| 2 | 9 | 5,987 | 0 | 29 | 0.5 s |
| 3 | 6 | 3,939 | 0 | 18 | 0.1 s |

Every 503 was a timeout around the loss of the majority. The original cause remains untraced. With more readers on one node, its [breaker](../docs/architecture.md#under-attack-and-overload)
gives immediate 503s in that state by design. These runs had no pauses, disk faults or concurrent writes.
