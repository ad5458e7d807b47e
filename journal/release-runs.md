# The runs before the release

[Performance](../docs/performance.md) has the current figures. This page has every run behind its tables of scenarios, with the failed and invalid ones. None had a safety violation.
[The full size](full-scale.md), [overload](overload-onset.md#result) and [the loss of a zone](zone-loss.md#256-real-nodes) have their own pages. [The earlier figures](earlier-figures.md) and [the runs of `a136937`](runs-of-a136937.md) preceded these.

In the tables, the warm p99.9 is that of the worst 5 s, the lag is the generator's at p99.9, and "busy" is the whole 32-core machine during the attack. It also ran builds and tests.

## The final runs

The protocol and the read path are those of the full-size run, `4c344824`. `insider`, `control` and `hot-shard` ran at `7aa3bda9`, which has the same code. The others ran at `431c79ed`, after fixes of the listener and the feed.

Under an hour of one machine had to cover all scenarios, and a run of 256 nodes needs it whole for 3 or 4 minutes. So only six runs had that size.
The others ran in four sets of 8 cores, each with one cluster of 64 nodes or two of 32, with their data on tmpfs. `--keys` kept the files' keys for each node, with these exceptions:

| Scenario | Difference from the file |
|---|---|
| `chaos`, `demo`, `insider-slow-links`, `mirror` with seed 4, `mirror-gap`, `power-loss` | The file's key count |
| `censorship`, `censorship-exposed` | The target is `newsroom-00000037/`, because a quarter of the keys does not reach the file's. |
| `density` | 2 shards and 1,568,000 pregenerated keys, of which the sweep read 10,000 |
| `flood-watches` | `sweep_count` is reduced like the keys. |
| `power-loss` | Four network namespaces had an ext4 image each, and a fifth sent the load. An outage stopped the processes, shut the file system down with `EXT4_GOING_FLAGS_NOLOGFLUSH`, and killed them. It hit two namespaces once, and all four twice. |

`chaos`, `mirror` and `power-loss` kill all nodes, so their misses are expected.

| Scenario | Nodes | Attack | Seed | Verdict | Missed reads | Median | Warm p99.9 | A3 | Lag | Steal | Busy |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `block-inbound` | 32 | 40 s | 201 | passed | 0 of 135,222 | 8.1 ms | 211 ms | 1.28 | 4 ms | 0.8% | 66% |
| `block-peers` | 32 | 40 s | 201 | passed | 0 of 123,219 | 8.2 ms | 213 ms | 1.25 | 4 ms | 0.6% | 68% |
| `breaking-story` | 32 | 40 s | 201 | passed | 0 of 125,276 | 8.4 ms | 214 ms | 1.39 | 5 ms | 1.4% | 68% |
| `censorship` | 64 | 40 s | 201 | passed | 0 of 294,328 | 11.2 ms | 216 ms | 1.55 | 6 ms | 0.4% | 79% |
| `censorship-exposed` | 64 | 40 s | 201 | passed | 0 of 246,894 | 10.9 ms | 214 ms | 1.65 | 6 ms | 0.8% | 78% |
| `chaos` | 32 | 240 s | 201 | passed | 5,266 of 191,480 | 6.9 ms | 2,048 ms | 1.32 | 8 ms | 3.6% | 76% |
| `cold-clients` | 32 | 40 s | 201 | passed | 0 of 137,314 | 8.3 ms | 212 ms | 1.31 | 5 ms | 1.1% | 68% |
| `control` | 256 | 120 s | 201 | **invalid** | 543,269 of 1,528,567 | 34.8 ms | 2,146 ms | 4.78 | 99 ms | 2.4% | 75% |
| `demo` | 40 | 10 s | 201 | passed | 0 of 4,149 | 2.9 ms | 285 ms | 1.16 | 5 ms | 2.3% | 57% |
| `density` | 32 | 40 s | 201 | passed | 0 of 165,524 | 11.6 ms | 216 ms | 1.42 | 6 ms | 0.7% | 85% |
| `flood-absent` | 64 | 40 s | 201 | passed | 0 of 284,231 | 10.5 ms | 83 ms | 1.64 | 7 ms | 0.5% | 49% |
| `flood-distinct` | 64 | 40 s | 201 | passed | 0 of 279,621 | 10.6 ms | 77 ms | 1.54 | 6 ms | 0.4% | 52% |
| `flood-handshakes` | 64 | 40 s | 201 | **invalid** | 0 of 284,577 | 15.6 ms | 334 ms | 1.61 | 118 ms | 8.0% | 84% |
| `flood-large` | 64 | 40 s | 201 | passed | 0 of 244,940 | 13.1 ms | 257 ms | 1.85 | 9 ms | 3.4% | 74% |
| `flood-one-shard` | 64 | 40 s | 201 | passed | 0 of 284,187 | 10.8 ms | 76 ms | 1.62 | 6 ms | 0.6% | 60% |
| `flood-spread` | 64 | 40 s | 201 | passed | 0 of 279,382 | 11.6 ms | 524 ms | 1.67 | 7 ms | 0.3% | 83% |
| `flood-watches` | 32 | 60 s | 201 | passed | 0 of 179,011 | 9.3 ms | 92 ms | 1.27 | 6 ms | 1.4% | 63% |
| `flood` | 64 | 40 s | 201 | passed | 0 of 289,391 | 10.8 ms | 216 ms | 1.57 | 6 ms | 1.0% | 61% |
| `flooded-leader` | 64 | 40 s | 201 | passed | 0 of 284,505 | 11.4 ms | 301 ms | 1.71 | 6 ms | 0.5% | 50% |
| `followers-reconnecting` | 32 | 60 s | 201 | passed | 0 of 203,141 | 11.7 ms | 516 ms | 1.38 | 7 ms | 1.8% | 71% |
| `followers` | 32 | 60 s | 201 | passed | 0 of 200,319 | 11.9 ms | 242 ms | 1.50 | 7 ms | 1.0% | 86% |
| `hot-shard` | 256 | 40 s | 201 | passed | 0 of 1,136,585 | 19.3 ms | 236 ms | 2.16 | 8 ms | 2.5% | 70% |
| `hot-writes-loss-1` | 32 | 60 s | 201 | passed | 0 of 185,101 | 8.7 ms | 94 ms | 1.35 | 4 ms | 0.2% | 46% |
| `hot-writes-loss-5` | 32 | 60 s | 201 | passed | 0 of 186,808 | 10.2 ms | 86 ms | 1.66 | 4 ms | 0.2% | 46% |
| `insider-15-percent` | 64 | 40 s | 201 | passed | 0 of 287,779 | 39.2 ms | 889 ms | 2.22 | 4 ms | 0.5% | 43% |
| `insider-loss-1` | 32 | 60 s | 201 | passed | 0 of 195,228 | 8.3 ms | 213 ms | 1.38 | 4 ms | 0.6% | 44% |
| `insider-loss-5` | 32 | 60 s | 201 | passed | 0 of 193,485 | 9.5 ms | 214 ms | 1.68 | 4 ms | 0.6% | 44% |
| `insider-slow-links` | 64 | 40 s | 201 | **failed A1, A4** | 50,253 of 222,877 | 198.7 ms | 2,130 ms | 1.80 | 28 ms | 0.5% | 84% |
| `insider-slow-machines` | 256 | 60 s | 201 | passed | 0 of 1,286,024 | 21.9 ms | 991 ms | 2.71 | 4 ms | 6.0% | 44% |
| `insider-slow-machines` | 256 | 60 s | 202 | passed | 0 of 1,355,011 | 20.7 ms | 979 ms | 2.47 | 3 ms | 0.7% | 37% |
| `insider-slow-machines` | 256 | 60 s | 203 | passed | 19 of 1,260,987 | 22.3 ms | 971 ms | 2.36 | 5 ms | 3.4% | 40% |
| `insider-zones` | 64 | 40 s | 201 | passed | 0 of 291,651 | 38.7 ms | 782 ms | 2.39 | 4 ms | 0.6% | 44% |
| `insider` | 256 | 120 s | 201 | passed | 0 of 1,852,911 | 18.2 ms | 229 ms | 2.41 | 6 ms | 3.0% | 65% |
| `mirror-gap` | 16 | 90 s | 201 | passed | 0 of 45,774 | 4.3 ms | 326 ms | 1.07 | 7 ms | 3.9% | 76% |
| `mirror` | 32 | 180 s | 201 | passed | 2,517 of 147,251 | 7.3 ms | 2,023 ms | 1.32 | 6 ms | 0.7% | 82% |
| `mirror` | 32 | 180 s | 202 | passed | 2,665 of 151,273 | 7.3 ms | 2,032 ms | 1.31 | 7 ms | 0.6% | 83% |
| `mirror` | 64 | 180 s | 4 | passed, invalid | 7,856 of 301,602 | 10.0 ms | 2,343 ms | 1.73 | 92 ms | 1.1% | 85% |
| `moving` | 32 | 40 s | 201 | passed | 0 of 140,029 | 8.3 ms | 221 ms | 1.34 | 4 ms | 0.3% | 67% |
| `phones-blocked` | 32 | 40 s | 201 | passed | 0 of 129,499 | 90.1 ms | 823 ms | 1.27 | 5 ms | 0.9% | 83% |
| `phones-flooded` | 32 | 40 s | 201 | passed | 0 of 134,103 | 90.1 ms | 815 ms | 1.26 | 5 ms | 0.7% | 84% |
| `power-loss` | 32 | 180 s | 201 | passed | 6,200 of 84,093 | 5.3 ms | 2,015 ms | 1.61 | 8 ms | 2.5% | 83% |
| `probing` | 64 | 90 s | 201 | passed | 0 of 454,482 | 12.9 ms | 322 ms | 2.04 | 6 ms | 1.1% | 87% |
| `pulsed` | 32 | 40 s | 201 | passed | 0 of 123,154 | 8.2 ms | 211 ms | 1.28 | 4 ms | 0.5% | 67% |
| `share-sweep` | 32 | 105 s | 201 | passed | 0 of 211,523 | 8.4 ms | 811 ms | 1.53 | 5 ms | 0.5% | 77% |
| `shifting-ranking` | 64 | 40 s | 201 | passed | 0 of 279,694 | 11.5 ms | 218 ms | 1.48 | 5 ms | 0.3% | 66% |
| `stolen-secrets` | 32 | 60 s | 201 | passed | 0 of 178,562 | 8.6 ms | 212 ms | 1.34 | 5 ms | 0.6% | 79% |
| `tls-connections` | 32 | 40 s | 202 | passed | 0 of 172,046 | 9.2 ms | 170 ms | 1.29 | 3 ms | 0.1% | 14% |
| `tls-connections` | 64 | 40 s | 201 | **invalid** | 0 of 339,065 | 21.0 ms | 1,106 ms | 1.75 | 117 ms | 1.7% | 63% |
| `upgrade-kills` | 32 | 429 s | 201 | passed | 0 of 558,268 | 8.8 ms | 216 ms | 1.49 | 6 ms | 3.5% | 77% |
| `upgrade` | 32 | 357 s | 201 | passed | 0 of 475,951 | 8.9 ms | 225 ms | 1.44 | 6 ms | 4.0% | 75% |

The invalid `tls-connections` was repeated on 32 nodes and another seed. The invalid `control` and `flood-handshakes` were not repeated.
In `control`, each read of a stopped shard made about seven attempts, and the generator needed 10 cores.

The 19 misses of `insider-slow-machines` with seed 203 were errors for 18 keys from before the cutoff, all of one shard, and those listed lie close together. That attack blocked every copy of 104 keys,
so this is probably [a known placement that was blocked before it moved](bug-blocked-placement-never-moves.md). Whether these keys were among the 104 was not checked.

### The failure of `insider-slow-links`

This is [the retry storm](bug-retry-storm-on-slow-machines.md), which [earlier runs of this scenario](clients-in-a-congestion.md#real-processes) had too. The median read rose from about 100 ms to the deadline within 12 s of the block's onset, and fell back within 6 s of its end.
For each read, the nodes' hedges rose from 0.15 to 0.7, the client requests from 1.1 to 1.6, and the dials from 0.1 to over 4, which also used up the generator's descriptors for 15 s. The listeners' refusals and the clients' throttle followed the rise, and did not end it.

The scenario had passed its one trial at `46657d86`, so both commits then ran it alternately on an idle machine. All six runs kept their schedule. The older one collapsed once too, so these runs show no regression, and no gain either.
The slow recoveries without a storm were not traced.

| Seed | `46657d86`: missed reads; A7 | `431c79ed`: missed reads; A7 |
|---|---|---|
| 201 | 0; 0.7 s | 0; 0.5 s |
| 202 | 0; **13.3 s** | **11**, of which 6 count for A1; **14.2 s** |
| 203 | **61,754; over 19 s** | 0; **14.2 s** |

## Against earlier versions

`insider.yaml --duration 20s` ran alternately on an idle 32-core machine, on seeds 8301 to 8303, each commit with its own harness. Every run passed, and no read missed.

| | `c3d337a` | `431c79ed` | Ratio of the medians |
|---|---|---|---|
| Host steal | 2.0; 0.1; 2.3% | 0.1; 0.1; 0.1% | |
| CPU a read | 928; 809; 904 µs | 797; 765; 755 µs | 0.85 |
| Packets a read | 16.63; 15.93; 17.03 | 13.53; 12.73; 12.47 | 0.77 |
| Median read | 6.7; 6.2; 6.4 ms | 17.9; 17.0; 17.3 ms | 2.70 |
| p99 | 185; 39; 55 ms | 81; 61; 61 ms | 1.12 |
| Warm p99.9 | 852; 212; 406 ms | 285; 228; 228 ms | 0.56 |
| Cold p99.9 | 807; 692; 692 ms | 258; 202; 196 ms | 0.29 |
| Median write | 119.8; 117.2; 117.8 ms | 56.6; 55.8; 56.3 ms | 0.48 |
| A3 | 2.59; 2.38; 2.53 | 2.32; 2.58; 2.65 | 1.02 |
| Peak memory | 137; 155; 143 MiB | 160; 160; 150 MiB | 1.12 |

The steal fell on `c3d337a`, and flatters the ratios of the CPU time and the warm tail. The second pair has 0.95 and 1.08.

The harness of `c69bd01` has no validity rule, and its readers share one client. So the tail is that of all reads for both.

| | `c69bd01` | `431c79ed` | Ratio of the medians |
|---|---|---|---|
| CPU a read | 1,480; 1,430; 1,488 µs | 765; 789; 758 µs | 0.52 |
| Packets a read | 21.08; 20.51; 23.09 | 12.40; 13.52; 13.44 | 0.64 |
| Median read | 22.7; 22.0; 23.3 ms | 17.2; 17.5; 17.2 ms | 0.76 |
| p99.9 in the worst 5 s | 214; 194; 350 ms | 225; 348; 252 ms | 1.18 |
| Median write | 35.1; 33.8; 35.3 ms | 56.6; 56.3; 55.8 ms | 1.61 |
| A3 | 2.44; 2.16; 2.21 | 2.57; 2.89; 2.58 | 1.17 |
| Peak memory | 69; 67; 69 MiB | 172; 184; 179 MiB | 2.60 |

An earlier comparison used `ccfa138a`, which precedes [the change to the load ratio](load-ratio.md). The tails vary more between runs than between versions, so neither comparison shows a difference there.

| | `c69bd01` | `ccfa138a` | Ratio of the medians |
|---|---|---|---|
| CPU a read | 1,474; 1,442; 1,455 µs | 803; 746; 742 µs | 0.51 |
| Packets a read | 25.26; 24.36; 21.38 | 14.15; 12.55; 12.99 | 0.53 |
| Median read | 24.7; 24.7; 24.3 ms | 18.3; 17.3; 17.4 ms | 0.70 |
| p99.9 in the worst 5 s | 367; 520; 234 ms | 381; 226; 228 ms | 0.62 |
| Median write | 40.2; 40.4; 41.0 ms | 56.6; 56.3; 56.3 ms | 1.39 |
| A3 | 2.19; 2.19; 2.29 | 3.20; 2.92; 2.93 | 1.34 |
| Peak memory | 71; 70; 70 MiB | 153; 171; 152 MiB | 2.18 |

## Small trials

These looked for broken scenarios, at commits from `46657d86` to `7e285db9`, and found none. All but the last three with seed 102 (`flood-large`, `moving` and the second `flooded-leader`) kept the files' key counts. The failures have three causes:

- **No processors.** Five failed runs with lags of 151 ms or more had no priority over other clusters, and starved. Each scenario passed later.
- **A saturated machine.** A high CPU weight did not isolate a run. In the seconds around the one miss of `phones-blocked`, all three clusters under test stalled, on a machine that was 90% busy.
  `tls-connections` missed 9 reads in the block's first seconds at 85% busy, where the sweep raised its load to 2.5 times, and passed on 64 nodes.
  The latency of `flooded-leader` and `block-inbound` stayed high after the attack, probably from other jobs, and failed A7. The final runs had their own cores, and other work had `SCHED_IDLE`.
- **Wrong guess: that `--nodes` alone scales a scenario.** The sweep and relocation follow the key count. On 32 nodes, relocation with a period of 60 s sent twice as many requests as the reads.
  After the attack it ran at 1.8 times its normal rate for 20 s in `moving`, which failed A7 at a nearly normal latency. `block-peers` showed the same on 64 nodes, and the other failures of A7 were not traced singly.
  A8 counts the sweep, which added 22 to 46% to the reads instead of 5. With `--keys` reduced like the nodes, A8 of `flooded-leader` fell from 1.64 to 1.37 on the same seed, and `moving` recovered in 0.4 s. No gate was changed.

One more start of `power-loss` is not listed: the script that cut the power failed to mount the images again.

| Scenario | Nodes | Attack | Seed | Verdict | Missed reads | Median | Warm p99.9 | A3 | Lag | Steal | Busy |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `block-inbound` | 32 | 40 s | 101 | **failed A7** | 0 of 159,217 | 9.8 ms | 578 ms | 1.82 | 7 ms | 3.0% | 56% |
| `block-peers` | 32 | 40 s | 101 | **failed A7** | 0 of 154,638 | 14.3 ms | 831 ms | 1.60 | 9 ms | 0.3% | 87% |
| `block-peers` | 64 | 40 s | 102 | **failed A7** | 0 of 299,189 | 11.9 ms | 212 ms | 1.41 | 6 ms | 0.7% | 78% |
| `breaking-story` | 32 | 40 s | 101 | passed | 0 of 148,954 | 13.2 ms | 823 ms | 1.52 | 7 ms | 0.7% | 86% |
| `censorship-exposed` | 32 | 40 s | 101 | **failed A7** | 0 of 196,484 | 15.1 ms | 1,581 ms | 1.42 | 9 ms | 3.3% | 71% |
| `censorship` | 32 | 40 s | 101 | **failed A7** | 0 of 161,855 | 10.2 ms | 216 ms | 1.55 | 5 ms | 1.6% | 78% |
| `chaos` | 32 | 180 s | 101 | passed, invalid | 25,714 of 152,396 | 54.8 ms | 3,146 ms | 1.77 | 998 ms | 2.3% | 62% |
| `cold-clients` | 32 | 40 s | 101 | passed | 0 of 152,957 | 25.7 ms | 1,036 ms | 1.44 | 10 ms | 0.6% | 93% |
| `demo` | 40 | 10 s | 101 | passed | 0 of 3,995 | 7.4 ms | 819 ms | 1.51 | 10 ms | 0.6% | 75% |
| `density` | 16 | 60 s | 101 | passed | 0 of 91,409 | 14.2 ms | 424 ms | 1.29 | 8 ms | 0.5% | 90% |
| `flood-absent` | 32 | 40 s | 101 | passed | 0 of 149,915 | 11.4 ms | 234 ms | 1.28 | 7 ms | 0.2% | 90% |
| `flood-distinct` | 32 | 25 s | 101 | passed | 0 of 139,468 | 10.2 ms | 111 ms | 1.24 | 6 ms | 0.7% | 73% |
| `flood-handshakes` | 32 | 40 s | 101 | passed | 0 of 151,238 | 18.7 ms | 1,516 ms | 1.20 | 18 ms | 1.9% | 92% |
| `flood-large` | 32 | 40 s | 101 | passed | 0 of 128,001 | 10.1 ms | 215 ms | 1.27 | 6 ms | 1.4% | 73% |
| `flood-large` | 64 | 40 s | 102 | passed | 0 of 246,881 | 12.7 ms | 367 ms | 1.88 | 7 ms | 1.2% | 62% |
| `flood-one-shard` | 32 | 40 s | 101 | passed | 0 of 152,521 | 9.9 ms | 62 ms | 1.29 | 6 ms | 1.0% | 72% |
| `flood-spread` | 32 | 40 s | 101 | passed | 0 of 157,026 | 11.5 ms | 545 ms | 1.21 | 7 ms | 2.3% | 80% |
| `flood-watches` | 32 | 60 s | 101 | **failed A8** | 0 of 182,207 | 10.5 ms | 78 ms | 1.22 | 6 ms | 3.8% | 69% |
| `flood` | 32 | 40 s | 101 | passed | 0 of 159,441 | 14.1 ms | 823 ms | 1.23 | 9 ms | 0.3% | 87% |
| `flooded-leader` | 32 | 40 s | 101 | **failed A7, A8** | 0 of 157,095 | 14.5 ms | 913 ms | 1.32 | 8 ms | 0.3% | 93% |
| `flooded-leader` | 64 | 40 s | 102 | passed | 0 of 279,097 | 11.3 ms | 274 ms | 1.63 | 4 ms | 0.7% | 41% |
| `flooded-leader` | 64 | 40 s | 102 | **failed A8** | 0 of 303,850 | 11.2 ms | 248 ms | 1.58 | 5 ms | 0.4% | 56% |
| `followers-reconnecting` | 32 | 60 s | 101 | passed | 0 of 244,274 | 12.7 ms | 216 ms | 1.30 | 7 ms | 3.4% | 76% |
| `followers-reconnecting` | 32 | 60 s | 101 | **failed A1, A4, W3**, invalid | 151,679 of 307,679 | 1,876.0 ms | 2,490 ms | 1.54 | 612 ms | 0.1% | 69% |
| `hot-shard` | 32 | 25 s | 101 | passed | 0 of 139,502 | 10.3 ms | 217 ms | 1.29 | 5 ms | 0.8% | 73% |
| `hot-writes-loss-5` | 32 | 60 s | 101 | passed | 0 of 240,733 | 15.7 ms | 303 ms | 1.58 | 6 ms | 1.4% | 86% |
| `insider-loss-5` | 32 | 60 s | 101 | passed | 0 of 231,903 | 18.2 ms | 897 ms | 1.75 | 8 ms | 2.2% | 69% |
| `insider-slow-links` | 64 | 40 s | 101 | passed | 0 of 226,125 | 100.9 ms | 1,319 ms | 1.97 | 7 ms | 0.5% | 86% |
| `insider-slow-machines` | 32 | 60 s | 101 | passed | 0 of 275,138 | 20.4 ms | 1,573 ms | 1.46 | 9 ms | 1.9% | 73% |
| `mirror-gap` | 16 | 90 s | 101 | passed | 0 of 45,433 | 4.8 ms | 1,647 ms | 1.06 | 13 ms | 4.2% | 42% |
| `mirror` | 32 | 180 s | 101 | **failed success, mirror-lag**, invalid | 72,314 of 160,316 | 1,028.1 ms | 2,785 ms | 1.70 | 564 ms | 0.3% | 72% |
| `mirror` | 32 | 180 s | 102 | passed | 2,697 of 161,680 | 10.6 ms | 2,015 ms | 1.32 | 8 ms | 0.7% | 85% |
| `moving` | 32 | 40 s | 101 | **failed A7** | 0 of 154,515 | 10.4 ms | 815 ms | 1.26 | 6 ms | 0.5% | 84% |
| `moving` | 64 | 40 s | 102 | passed | 0 of 283,779 | 12.0 ms | 264 ms | 1.59 | 5 ms | 2.0% | 62% |
| `phones-blocked` | 32 | 40 s | 101 | **failed A1** | 1 of 142,092 | 98.3 ms | 1,499 ms | 1.37 | 9 ms | 2.4% | 90% |
| `phones-blocked` | 64 | 40 s | 102 | passed | 0 of 264,875 | 105.5 ms | 1,024 ms | 1.36 | 9 ms | 0.1% | 90% |
| `phones-flooded` | 32 | 40 s | 101 | passed | 0 of 141,977 | 95.7 ms | 856 ms | 1.41 | 7 ms | 0.5% | 83% |
| `power-loss` | 24 | 180 s | 102 | passed, invalid | 30,476 of 65,528 | 1,036.3 ms | 2,425 ms | 2.09 | 319 ms | 0.9% | 81% |
| `probing` | 32 | 60 s | 101 | **failed A1, A4, A5, A7**, invalid | 118,298 of 184,305 | 2,007.0 ms | 2,507 ms | 2.02 | 944 ms | 0.6% | 69% |
| `probing` | 32 | 90 s | 101 | passed | 0 of 219,571 | 12.0 ms | 340 ms | 1.79 | 7 ms | 4.7% | 81% |
| `pulsed` | 32 | 40 s | 101 | passed | 0 of 157,328 | 12.0 ms | 243 ms | 1.26 | 6 ms | 0.2% | 90% |
| `share-sweep` | 32 | 105 s | 101 | passed | 0 of 232,766 | 11.3 ms | 1,040 ms | 1.41 | 8 ms | 1.8% | 70% |
| `shifting-ranking` | 32 | 40 s | 101 | **failed A7** | 0 of 154,490 | 13.1 ms | 1,393 ms | 1.33 | 10 ms | 2.4% | 69% |
| `stolen-secrets` | 32 | 25 s | 101 | **failed A1**, invalid | 2,441 of 130,574 | 10.9 ms | 2,073 ms | 1.35 | 151 ms | 1.4% | 47% |
| `stolen-secrets` | 32 | 60 s | 102 | passed | 0 of 194,646 | 9.5 ms | 217 ms | 1.33 | 5 ms | 3.9% | 74% |
| `tls-connections` | 32 | 60 s | 101 | **failed A1** | 9 of 269,015 | 18.4 ms | 2,007 ms | 1.38 | 48 ms | 2.3% | 85% |
| `tls-connections` | 64 | 120 s | 102 | passed | 0 of 584,918 | 18.8 ms | 1,286 ms | 1.85 | 12 ms | 0.6% | 77% |
| `upgrade-kills` | 32 | 771 s | 101 | **failed A1, A4, reads**, invalid | 442,521 of 976,093 | 876.5 ms | 4,751 ms | 1.83 | 2,398 ms | 1.7% | 75% |
| `upgrade` | 32 | 376 s | 101 | passed | 0 of 504,081 | 12.4 ms | 848 ms | 1.52 | 8 ms | 0.5% | 89% |

### The files' key counts again

These ran on 32 nodes with seed 101, and counted the relocations by their cause. All three were valid, and missed no read.

| Scenario, 20,000 keys | A7 | A8 | Relocations in 5 s: before; after the attack |
|---|---|---|---|
| `moving` | 8.3 s | | 24 to 27; 24 to 33 |
| `block-peers` | **10.9 s** | | 24 to 30; 29 to 31 |
| `flooded-leader` | 0.5 s | 1.37 | 24 to 30; 27 to 31 |

The rate of 1.8 times did not recur: no page came near its period, so none was relocated beyond the rate limit. The rate does rise from 15 to 20 after the preload to about 30, because the relocation of often-read pages starts after an epoch.
By the code, a backlog is relocated at one page a second for each shard, or at the normal rate if that is greater. Either may explain the earlier figure, and the pacing is unchanged.

`block-peers` failed for three slow seconds, from 9 s after the attack. Requests then waited up to 15 ms for their processor instead of under 1, at a normal rate of relocations and peer requests, on a machine that was 83% busy.
That suggests other work on the machine. A repetition on seed 102 was starved by its host, and says nothing.

`flood-watches.yaml` sweeps every key again. With 25,000 keys, which is the file's count for each node, one valid run on seed 103 passed, with an A8 of 1.36. It has not run on 128 nodes.
With all 100,000 keys on 32 nodes, the sweep is 1.5 times the other reads, and A8 counts it: an invalid run had 2.01, and missed 5,241 reads. One with 25,000 keys on a starved host had 2.03.
