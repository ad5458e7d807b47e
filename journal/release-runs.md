# The runs before the release

[Performance](../docs/performance.md) has the current figures. This page has every run on one machine behind them, with the failed and invalid ones.
[The earlier figures](earlier-figures.md) and [the runs of `a136937`](runs-of-a136937.md) preceded them.

In the tables, the warm p99.9 is that of the worst 5 s, the lag is the generator's at p99.9, and "busy" is the whole machine during the attack.

## Small trials of `46657d86`

These looked for broken scenarios, on a 32-core machine that also ran builds, tests and other clusters. No run had a safety violation.

| Scenario | Nodes | Attack | Seed | Verdict | Missed reads | Median | Warm p99.9 | A3 | Lag | Steal | Busy |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `chaos` | 32 | 180 s | 101 | passed, invalid | 25,714 of 152,396 | 54.8 ms | 3,146 ms | 1.77 | 998 ms | 2.3% | 62% |
| `demo` | 40 | 10 s | 101 | passed | 0 of 3,995 | 7.4 ms | 819 ms | 1.51 | 10 ms | 0.6% | 75% |
| `flood-distinct` | 32 | 25 s | 101 | passed | 0 of 139,468 | 10.2 ms | 111 ms | 1.24 | 6 ms | 0.7% | 73% |
| `flood-handshakes` | 32 | 40 s | 101 | passed | 0 of 151,238 | 18.7 ms | 1,516 ms | 1.20 | 18 ms | 1.9% | 92% |
| `flood-large` | 32 | 40 s | 101 | passed | 0 of 128,001 | 10.1 ms | 215 ms | 1.27 | 6 ms | 1.4% | 73% |
| `flood-one-shard` | 32 | 40 s | 101 | passed | 0 of 152,521 | 9.9 ms | 62 ms | 1.29 | 6 ms | 1.0% | 72% |
| `flood-spread` | 32 | 40 s | 101 | passed | 0 of 157,026 | 11.5 ms | 545 ms | 1.21 | 7 ms | 2.3% | 80% |
| `flood-watches` | 32 | 60 s | 101 | **failed A8** | 0 of 182,207 | 10.5 ms | 78 ms | 1.22 | 6 ms | 3.8% | 69% |
| `followers-reconnecting` | 32 | 60 s | 101 | passed | 0 of 244,274 | 12.7 ms | 216 ms | 1.30 | 7 ms | 3.4% | 76% |
| `followers-reconnecting` | 32 | 60 s | 101 | **failed A1, A4, W3**, invalid | 151,679 of 307,679 | 1,876.0 ms | 2,490 ms | 1.54 | 612 ms | 0.1% | 69% |
| `hot-shard` | 32 | 25 s | 101 | passed | 0 of 139,502 | 10.3 ms | 217 ms | 1.29 | 5 ms | 0.8% | 73% |
| `mirror-gap` | 16 | 90 s | 101 | passed | 0 of 45,433 | 4.8 ms | 1,647 ms | 1.06 | 13 ms | 4.2% | 42% |
| `mirror` | 32 | 180 s | 101 | **failed success, mirror-lag**, invalid | 72,314 of 160,316 | 1,028.1 ms | 2,785 ms | 1.70 | 564 ms | 0.3% | 72% |
| `phones-blocked` | 32 | 40 s | 101 | **failed A1** | 1 of 142,092 | 98.3 ms | 1,499 ms | 1.37 | 9 ms | 2.4% | 90% |
| `power-loss` | 24 | 180 s | 102 | passed, invalid | 30,476 of 65,528 | 1,036.3 ms | 2,425 ms | 2.09 | 319 ms | 0.9% | 81% |
| `probing` | 32 | 60 s | 101 | **failed A1, A4, A5, A7**, invalid | 118,298 of 184,305 | 2,007.0 ms | 2,507 ms | 2.02 | 944 ms | 0.6% | 69% |
| `probing` | 32 | 90 s | 101 | passed | 0 of 219,571 | 12.0 ms | 340 ms | 1.79 | 7 ms | 4.7% | 81% |
| `stolen-secrets` | 32 | 25 s | 101 | **failed A1**, invalid | 2,441 of 130,574 | 10.9 ms | 2,073 ms | 1.35 | 151 ms | 1.4% | 47% |
| `stolen-secrets` | 32 | 60 s | 102 | passed | 0 of 194,646 | 9.5 ms | 217 ms | 1.33 | 5 ms | 3.9% | 74% |
| `tls-connections` | 32 | 60 s | 101 | **failed A1** | 9 of 269,015 | 18.4 ms | 2,007 ms | 1.38 | 48 ms | 2.3% | 85% |
| `upgrade-kills` | 32 | 771 s | 101 | **failed A1, A4, reads**, invalid | 442,521 of 976,093 | 876.5 ms | 4,751 ms | 1.83 | 2,398 ms | 1.7% | 75% |
