# The cost of each format

[Performance](../docs/performance.md) has the current figures and their commands. This page has every run behind them, and the tables of earlier versions. Semicolons separate runs.

## Format 7

Many changes followed `c3d337a`, and none of their measurements showed the total cost. So `c3d337a` and `5eee132` ran alternately, in that order, with seeds 7301, 7302 and 7303.
Both were built without cgo, on a 32-core AMD EPYC virtual machine that ran nothing else, but whose host had other tenants.
Later commits, among them changes to the client's throttle and connections, are not measured.

| Three nodes | `5eee132` | `c3d337a` | Ratio of the medians |
|---|---|---|---|
| Reads a CPU-second | 14,317; 14,224; 15,305 | 14,836; 15,660; 14,747 | 0.97 |
| Writes a CPU-second | 3,485; 3,620; 3,391 | 3,144; 3,545; 3,558 | 0.98 |
| Reads/s | 79,748; 79,714; 85,125 | 82,577; 87,664; 82,906 | 0.96 |
| Writes/s | 15,583; 16,165; 15,071 | 14,030; 15,166; 15,640 | 1.03 |

All twelve runs were saturated and linearizable, and had no error.

The attack of `insider` lasted 40 s instead of 120, to save time. The sweep of all keys is then a larger share of the reads, so the cost of a read is not comparable with the older tables below.

| `insider`, 256 nodes | `5eee132` | `c3d337a`, valid | Ratio of the medians | `c3d337a`, seed 7303: **invalid and failed** |
|---|---|---|---|---|
| Generator lag at p99.9 | 4; 4; 4 ms | 5; 4 ms | | 10,000 ms |
| Host steal | 0.3; 0.0; 0.1% | 0.1; 0.0% | | 34.2% |
| Machine busy | 44; 40; 43% | 42; 38% | | 75% |
| Reads | 970,574; 1,012,160; 1,413,171 | 962,632; 1,294,917 | | 1,244,463 |
| Missed reads | 0; 0; 0 | 0; 0 | | 308,808 |
| Missed writes | 0; 0; 0 | 0; 0 | | 6,837 of 36,333 |
| Median read | 6.4; 6.1; 6.2 ms | 6.2; 6.0 ms | 1.02 | 9.3 ms |
| Warm p99.9 in the worst 5 s | 214; 215; 214 ms | 213; 222 ms | 0.98 | 14,549 ms |
| Cold p99.9 | 700; 696; 696 ms | 700; 692 ms | 1.00 | 11,665 ms |
| CPU a read, during the attack | 898; 819; 876 µs | 863; 775 µs | 1.07 | 963 µs |
| CPU a read, during the baseline | 962; 841; 884 µs | 906; 821 µs | 1.02 | 863 µs |
| Packets a read, during the attack | 15.44; 15.96; 15.90 | 16.46; 16.52 | 0.96 | 16.31 |
| Peer bytes a read, during the attack | 3,833; 3,960; 3,992 | 4,205; 4,156 | 0.95 | 4,868 |
| Median write | 118; 117; 117 ms | 118; 118 ms | 0.99 | 179 ms |
| p99 of writes | 399; 416; 315 ms | 416; 311 ms | 1.10 | 47,710 ms |
| A3 | 2.51; 2.39; 2.57 | 2.44; 2.30 | 1.06 | 7.25 |
| Peak memory | 161; 142; 133 MiB | 142; 145 MiB | 0.99 | 173 MiB |

- No median rose by more than 10%. With the same seed, the peak memory was once 13% higher and the writes' p99 once 34% higher, and each was lower with the other seed.
- A read took 4 and 6% more CPU time in the two valid pairs, while the runs of one version differ by about 10%. The new harness scrapes every node every 15 s, which the old one did not. These runs do not separate that from the code.
- No run had a safety violation. The invalid run was not repeated, and says nothing about how `5eee132` would do under the same steal.

## Cost of formats 3 to 6

`shiftkv-lab bench --keys 30000 --rate 2000000 --warm-up 6s --duration 5s`, with `--mix get` and then `--mix put`, saturated the three nodes of `shiftkv dev` on a 32-core machine.
Each pair of versions ran alternately, before its last few fixes.

| | Format 6 | `cc7fc4f` | Format 5 | `744e0c8` | Format 4 | `f5f1d7e` | Format 3 | `17a5f10` |
|---|---|---|---|---|---|---|---|---|
| Reads a CPU-second | 12,979; 13,488; 14,310 | 12,716; 13,130; 14,159 | 13,737; 14,105; 14,416 | 14,214; 14,405; 15,132 | 16,292; 15,747; 16,255 | 15,471; 17,756; 16,033 | 15,038; 14,594; 14,387 | 14,771; 16,033; 16,612 |
| Writes a CPU-second | 2,408; 2,588; 2,707 | 2,304; 2,519; 2,830 | 2,907; 2,566; 2,665 | 2,592; 2,839; 2,964 | 2,918; 3,277; 2,859 | 3,109; 3,731; 3,402 | 3,602; 3,552; 3,339 | 3,063; 3,215; 3,727 |

## Format 6 under attack

One run each of `cf50990`, with 256 nodes on one 32-core machine: `shiftkv-lab run scenarios/NAME.yaml --seed SEED`. No other scenario has run at that size with this format.

| Scenario, seed | Missed reads | Median | Warm p99.9 | A3 | CPU of all nodes for each read |
|---|---|---|---|---|---|
| `insider`, 83 | 0 of 1,761,697 | 6.0 ms | 210 ms | 2.41 | 1,053 µs |
| `probing`, 82 | 0 of 2,567,844 | 8.4 ms | 381 ms | 3.69 | 1,377 µs |
| `probing`, 85 | 0 of 2,590,887 | 7.4 ms | 336 ms | 3.38 | 1,188 µs |
| `flood`, 84 | 0 of 1,154,344 | 7.3 ms | 250 ms | 2.36 | 1,593 µs |
| `hot-shard`, 81, on a saturated machine: **failed** | 61,179 of 1,124,173 | 21.2 ms | 2,130 ms | 3.12 | 987 µs |
| `hot-shard`, 81, again | 0 of 1,139,579 | 8.4 ms | 823 ms | 2.08 | 886 µs |
| `hot-shard`, 81, with the data on tmpfs | 0 of 1,190,625 | 6.2 ms | 245 ms | 2.15 | 768 µs |

In [the failed run](bug-untraced-read-misses.md), the generator lagged by 202 ms, against a limit of 50 ms. The others were valid.

## The insider scenario at `a136937`

`shiftkv-lab run scenarios/insider.yaml` on one 32-core machine: 256 nodes, 9,400 reads/s and 310 writes/s, with 25 nodes blocked.
It ran alternately with the previous release under the same harness (`0db12fa`). No read missed 2 s.

| | `a136937` | The release before it |
|---|---|---|
| Median read | 5.9; 5.9; 6.0 ms | 25.1; 23.9; 24.7 ms |
| p99.9 of warm readers in the worst 5 s | 221; 239; 236 ms | 231; 206; 266 ms |
| p99.9 of cold readers | 717; 721; 725 ms | 131; 127; 130 ms |
| CPU of all nodes for each read, writes included | 739; 726; 809 µs | 1,207; 1,138; 1,207 µs |
| Median write | 114; 112; 118 ms | 71; 65; 67 ms |
| Load ratio (A3) | 2.97; 2.76; 2.73 | 2.44; 2.35; 2.66 |
| Peak memory of a node, whose limit is 256 MiB | 159 MiB | 76 MiB |
