# Latency and load stayed high after a power loss

**Found by** [the long safety runs](safety-runs.md) (KB72). Latency was not normal 19 s after the faults, and in another run retries held the request rate at four times normal.

**Not shown at 2dc48ef.** 64 real nodes ran with the epoch and about the request rates of `power-loss.yaml`: 625 reads and 500 writes a second through the Go client.
Each outage lasted 15 s. Rates and latencies are from 10 to about 20 s after the restart, when A7 requires normal ones.

| Killed | `status --check` gave 0 after | Last missed read started after | Requests a second | Reads missed | Read p99 | Write p99 |
|---|---|---|---|---|---|---|
| None | | | 1,165 | 0 of 8,171 | 16 ms | 162 ms |
| 24 | 4.0 s | none | 1,205 | 0 of 6,840 | 13 ms | 163 ms |
| 64 | 5.6 s | 2.5 s | 1,178 | 0 of 6,635 | 9 ms | 158 ms |
| 64 | 5.3 s | 2.1 s | 1,175 | 0 of 6,655 | 18 ms | 162 ms |

A final read of each of the 500 keys gave 200. The original had 10,000 keys, and cut the power of real machines. This run killed processes on one machine with tmpfs, so it had no boot and no cold disk.
The original's retries coincided with a saturated load machine, and [overload](bug-overload-collapse.md) has its own entry.
