# The baseline against `576761b`, and overload of three nodes

All runs were on an otherwise idle 32-core AMD EPYC virtual machine, built with `CGO_ENABLED=0`, without warm-up runs.
`576761b` still stores values in Pebble's blob files. `2993e79` disabled those afterwards, and was not measured here.

## The insider scenario

`scenarios/insider.yaml` with 256 nodes and seed 1, shortened by `keys.count: 20000`, `duration: 25s`,
`cluster: {epoch: 15s}` and `schedule: {recovery: 5s}`. The commits ran alternately, and every run passed its gates.
CPU is all of the nodes' CPU time in a phase, including writes and rotation, divided by its reads.

| Commit | Run | CPU per read, no attack | CPU per read, attack | p99.9, worst 5 s | Misses | Reads | Peak memory |
|---|---|---|---|---|---|---|---|
| `c69bd01` | 1 | 1,800 µs | 1,824 µs | 154 ms | 0 | 504,542 | 51.8 MiB |
| `c69bd01` | 2 | 1,789 µs | 1,706 µs | 144 ms | 0 | 503,327 | 51.6 MiB |
| `c69bd01` | 3 | 1,825 µs | 1,737 µs | 155 ms | 0 | 505,266 | 51.9 MiB |
| `576761b` | 1 | 1,547 µs | 1,508 µs | 125 ms | 0 | 497,111 | 59.1 MiB |
| `576761b` | 2 | 1,511 µs | 1,449 µs | 127 ms | 0 | 508,706 | 58.2 MiB |
| `576761b` | 3 | 1,554 µs | 1,456 µs | 141 ms | 0 | 506,823 | 58.5 MiB |
| Change of the median | | -14% | -16% | -17% | | | **+13%** |

The ranges of the two commits overlap in none of these four columns, though the p99.9 ranges are only 3 ms apart.
Peak memory is worse by 6.6 MiB. These runs do not show which change caused either effect, and their memory is not
comparable with that of the [full scenario](first-measurements.md), which has five times the keys.

## Overload

A fresh `shiftkv dev --nodes 3` at `576761b` for each run, with `GOMAXPROCS=1` and each node pinned to one core by `taskset`.
On 24 other cores, `shiftkv-lab bench --keys 5000 --mix get=30,put=1 --timeout 2s` ran three times, each with its own `--seed`:

1. Peak: the search with `--probe-duration 500ms`, then 1 s of warm-up and 4 s at 1.5 times its result.
2. Overload: twice the peak for 10 s, with `--concurrency 4096` and no warm-up.
3. Recovery: half the peak for 4 s, with no warm-up.

Goodput counts definite answers. Memory is that of the largest node.

| Run | Peak | Overload goodput | Share of peak | Overload errors | Recovery: answered of offered | Recovery read p99 | MiB in steps 1, 2, 3 |
|---|---|---|---|---|---|---|---|
| 1 | 44,005/s | 44,387/s | 101% | 361 | 21,977 of 22,002/s | 37 ms | 93, 124, 116 |
| 2 | 46,627/s | 48,155/s | 103% | 385 | 23,267 of 23,313/s | 43 ms | 94, 125, 116 |
| 3 | 41,246/s | 46,492/s | 113% | 375 | 20,621 of 20,623/s | 32 ms | 95, 123, 128 |
| 4 | 47,279/s | 45,565/s | 96% | 405 | 23,604 of 23,639/s | 40 ms | 93, 121, 130 |
| 5 | 42,951/s | 45,682/s | 106% | 347 | 21,444 of 21,475/s | 35 ms | 94, 122, 131 |
| 6 | 42,355/s | 43,483/s | 103% | 408 | 21,162 of 21,177/s | 39 ms | 92, 124, 128 |

Goodput held, the recovery had no error, and all 18 histories were linearizable. Under overload the p99 service time of reads
was 1.1 to 1.2 s, against 35 to 39 ms at the peak, and about 0.08% of the operations failed. Memory did not return to its
earlier level within the recovery step.

Limits of the method:

- **The nodes did not receive twice the peak.** With 4,096 operations in progress, 42 to 50% of the arrivals were never sent.
  The nodes received 1.5 to 1.8 times the peak in requests, counting retries and hedges. From the scheduled time, the
  p99 of reads was 4.5 to 5.3 s.
- The peak was measured with 512 operations in progress, at which the nodes used 2.5 to 2.6 of their 3 cores, against 2.7
  under overload. A share above 100% may only mean that step 1 underestimates the peak.
- The history check of step 2 and the preload of step 3 lie between the two loads, and step 3 has a new client. So these
  runs do not show how fast the cluster recovers, or how a client with a backlog does.
