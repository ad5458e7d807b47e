# Figures from `a136937` to `46657d86`

[Performance](../docs/performance.md) has the current figures, which replaced these. Unless another version is named, they are of `a136937`, built without cgo, on AMD EPYC virtual machines.
Semicolons separate runs, and "this version" is `46657d86`. [The runs of `a136937`](runs-of-a136937.md) lists the invalid runs.

## Misses at `46657d86`

| Gate | Result |
|---|---|
| Full scale | No version has passed `full-scale.yaml` in a valid run. [A shorter run](#4096-nodes) was invalid, because 10 of its 38 load generators fell behind their schedule. |
| `zone-loss` and `insider-15-percent` | Neither has a valid run on 256 nodes. In [one invalid run of each](distance.md#256-real-nodes), whose host took 9 and 15% of the time, 1.2 and 13.5% of the attack phase's reads missed. |
| A9 | This version has no valid run. In four [invalid ones](retry-storm.md#saturated-processors) on 64 nodes, the worst 2 s had 8 to 28% of the ideal goodput, where the gate is 80%. The version before it had 143 and 148% in two valid runs, but of a capacity that was half as high. At an equal overload, this version misses a quarter fewer reads. |
| Ten times the capacity | In [two valid runs](overload-generator.md#runs) of an earlier version, the mean goodput of 10 s was 89 and 129% of the capacity, and recovery took 3.5 and 4.1 s. With keep-alive, goodput is near zero for 2 s after the onset, and the generator delivered only 8.2 times the capacity. Three of twelve runs, one of them valid, showed no recovery in a window of 15 s. |
| A TLS handshake for every read | `tls-connections` missed no read on 24 nodes. It has no valid run on 256, where `17a5f10` missed 763,996 of 1,254,523 reads. |
| A1 | One run of `flooded-leader` missed 1 read, and one of `probing` missed 6,619. One of `flood-large` missed 1 read of a key from before the cutoff. The causes are not established. |
| A1 and A2, `hot-shard` | On 256 nodes, it missed no read alone on one machine, which was 67% busy. With other jobs, [reads miss from about 75% busy](hot-shard-relays.md#real-processes): 1,904 of 1,137,058 in a valid run, and 83,357 in an invalid run of the code that passed alone. |
| A3, a few equally hot keys | An earlier version reached 4.4 and 5.3 in the simulator. This one reaches [at most 2.6](bug-equally-hot-keys.md) there. Real nodes were not measured. |
| A3 on 16,384 nodes | In the simulator, the busiest node had [up to 5.6 times the mean](simulating-16384-nodes.md#what-it-leaves-open) over 2 s, and 17 times after a cold start. No window of 10 s was run. |
| A6 at four times the writes | The mean node of 4,096 receives [363 to 496 KB/s](../docs/performance.md#growth) in the simulator. |
| A6 with full write buffers | The runs on 4,096 real nodes started with empty buffers. With full ones and uniform writes, the busiest node would receive [280 to 330 KB/s over 10 minutes, and at least 370 over two](maintenance-bytes.md#the-busiest-node) (calculated). |
| A3, short peaks | After a cold start of 4,096 simulated nodes, one received 10 times the mean peer requests, in a window shorter than the gate's 10 s. |
| A3, a hot shard whose flood moves | In the simulator, [a flood that changes its range of keys every 100 ms](bug-moving-hot-range.md) exceeds the load ratio. |
| A3, the onset of a hot shard | One of [three simulated runs](../docs/performance.md#a-hot-shard-at-4096-simulated-nodes) on 4,096 nodes had 4.65. |

## The insider scenario

```sh
shiftkv-lab run scenarios/insider.yaml --duration 20s
```

This runs 256 nodes on one 32-core machine, with 9,400 reads/s and 310 writes/s, and blocks 25 of them for 20 s instead of the scenario's 120.
`6ef93f04` ran alternately with the previous release, `c3d337a`, each with its own harness, on three seeds. No read missed in a valid run.
One run of `c3d337a` was invalid, because the host took 14% of the time, and the table omits it. [The journal](datagrams.md#with-the-change-feed-and-watches) has every run.

| | `6ef93f04` | `c3d337a` |
|---|---|---|
| Median read | 17.7; 17.8; 17.4 ms | 6.5; 6.4 ms |
| p99.9 of warm readers in the worst 5 s | 225; 227; 226 ms | 216; 216 ms |
| p99.9 of cold readers | 208; 209; 199 ms | 696; 692 ms |
| Median write | 57; 57; 56 ms | 121; 117 ms |
| CPU of all nodes for each read, writes included | 788; 817; 701 µs | 837; 806 µs |
| Packets for each read, writes included | 12.6; 12.5; 12.5 | 15.9; 15.3 |
| Load ratio (A3) | 3.06; 3.11; 3.13 | 2.50; 2.58 |

The median read is slower because more reads share each barrier, which saves packets. The load ratio is also worse, but within its gate of 4.
The [connection race](connection-race.md) shortens the cold tail. The clients' hedge schedule sets the warm tail. [A faster one](hedge-storms.md) collapses a cluster that is half busy.

## Three distant zones

```sh
shiftkv-lab run scenarios/insider-zones.yaml --seed 602
```

This is the insider's attack of 120 s on 256 nodes, in zones that are 30, 80 and 150 ms apart. In one run of `7c91d24c` on an idle 32-core machine, none of 2.1 million reads missed,
every write finished within 5 s, and A3 was 3.67. A read cost 1,045 µs and 10.3 datagrams.

| Readers' zone | Round trip to the nearest majority | Median read | Limit | p99 |
|---|---|---|---|---|
| East | 30 ms | 37.4 ms | 39 ms | 259 ms |
| West | 30 ms | 37.6 ms | 39 ms | 395 ms |
| Europe | 80 ms | 99.3 ms | 104 ms | 336 ms |

The margin depends on idle processors: 64 nodes on a machine that was 67% busy had 40.7 ms in the first two zones.
On 48 nodes, one run of `zone-loss.yaml` missed no read outside the lost zone, and its slowest write took 3.7 s. [The journal](distance.md#256-real-nodes) has every run.

## Followers

```sh
shiftkv-lab run scenarios/followers.yaml --seed 1
```

This adds 62,720 [followers](../docs/watch.md) to the insider's attack on 128 nodes, on one 32-core machine. Each has five keys, and half share one that changes every second.
Each column is one run with 1.9 million deliveries in 60 s, and the first two are of `d63934bd`. No read missed, and W1 and W2 had no violation. [The journal](watch-clients.md#runs) has every run.

| | Seed 1 | Seed 3 | `followers-reconnecting.yaml`, seed 1 | Seed 2 |
|---|---|---|---|---|
| Delay of a change: median, p99 | 300, 547 ms | 284, 472 ms | 198, 503 ms | 242, 718 ms |
| Deliveries within 1 s (W3) | 99.66% | 99.65% | 99.63% | 99.48% |
| Longest delay | 4.7 s | 4.4 s | 4.0 s | 5.6 s |
| Load ratio (A3) | 2.81 | 2.60 | 2.83 | 2.69 |

In the last two runs, half of the followers reconnect at once. Those are of `20edeb44`, and shared the machine with other work at a lower priority.

## Three nodes at saturation

```sh
shiftkv dev &    # wait until shiftkv-data/cluster.json exists
shiftkv-lab bench --cluster shiftkv-data/cluster.json --keys 30000 --rate 2000000 --warm-up 6s --duration 5s --mix get
```

Writes use `--mix put`, on a fresh cluster. `6ef93f04` ran alternately with `c3d337a` on an idle 32-core machine, where a node now takes 10 processors instead of 2.
Each figure is the median of [three runs](datagrams.md#with-the-change-feed-and-watches).

| On 32 cores | `6ef93f04` | Ratio to `c3d337a` |
|---|---|---|
| Reads a CPU-second | 12,649 | 0.97 |
| Reads/s | 62,611 | 0.85 |
| Writes a CPU-second | 2,924 | 1.02 |
| Writes/s | 18,648 | 1.42 |

**Reads gain nothing on 32 cores, but do on 8.** `1a6dddc9` ran alternately with `c3d337a` and etcd 3.7.5, on 8 reserved cores of a busy machine, which the generator shared. Each figure is the median of three runs.
[The journal](request-overhead.md#results) has every run, and what limits each figure.

| On 8 cores | `1a6dddc9` | Ratio to `c3d337a` | Ratio to etcd |
|---|---|---|---|
| Reads a CPU-second | 28,393 | 1.9 | 3.0 |
| Reads/s | 83,123 | 1.5 | 1.8 |
| Reads a CPU-second on 64 nodes, in one run with `--concurrency 4096 --warm-up 20s` | 3,703 | 1.25 | |

The Go client limits that throughput. With a minimal generator, one node on 6 cores answered 108,000 reads/s, which is 3.8 times `c3d337a`, and 105,000 under TLS, which is 1.9 times.
A read over HTTP/2 costs about four times as much CPU time as one over HTTP/1.1 with TLS. A TLS handshake costs about 0.5 ms.

## 4,096 nodes

`89f5c53d` ran `full-scale.yaml` with shorter attacks: 200 million keys, 150,000 reads/s and 5,000 writes/s, on 198 six-core machines. 409 nodes were blocked for 55 s and then flooded for 75 s, while 2% crashed and one machine was killed.
**The run is invalid.** The hosts of the virtual machines stalled 10 of the 38 load generators, by up to 2.6 s, and those missed 118,037 of 8.6 million reads. [The journal](full-scale.md) has every run.

| | Result | Gate |
|---|---|---|
| Safety violations | 0 in 36.7 million operations | 0 |
| Missed reads at the 28 generators on schedule | 0 of 24.1 million | 0 at all generators |
| Median read; median write | 43 ms; 106 ms | |
| Load ratio (A3) | 2.48 | 4 |
| Writes within 5 s (A4) | 99.996% | 99% |
| Peer requests a read, attacked over unattacked (A5) | 1.07 | 1.5 |
| Maintenance at the busiest node (A6) | 248 KB/s | 300 KB/s |
| Recovery (A7) | 7.5 s | 10 s |
| Spread of the flood (A8) | 1.37 | 1.5 |
| Peak memory | 246 MiB | 256 MiB |

## A rolling upgrade

`00cef84a` passed [`upgrade-kills.yaml`](../docs/lab.md#upgrade) on three seeds, on one machine. 64 nodes were upgraded, taken back, upgraded and finalized under the insider's block, while commands and nodes were killed.
None of 3.5 million reads missed, and the warm p99.9 of the worst 5 s was 211 to 506 ms. [The journal](rolling-restart.md) has every run, and the estimate of 53 minutes for 4,096 nodes.

## Other attacks

256 nodes on 13 to 17 five-core machines 2 ms apart, mostly with pregenerated keys. In the five `flood-` rows, each flooded node had a machine of its own.
Each figure is the worst of three seeds, or of one where marked †. Every write finished within 5 s.
The journal has [later runs](cost-of-formats.md#format-6-under-attack) of `probing`, `flood` and `hot-shard` on one machine.

| Scenario | Missed reads | Warm p99.9 in the worst 5 s | A3 | A5 | A8 |
|---|---|---|---|---|---|
| `block-inbound` | 0 | 276 ms | 2.55 | 1.00 |  |
| `block-peers` † | 0 | 221 ms | 2.28 | 0.96 |  |
| `breaking-story` | 0 | 326 ms | 2.51 | 0.88 |  |
| `censorship` | 0 | 249 ms | 2.62 | 0.97 |  |
| `censorship-exposed` | 0 | 827 ms | 2.97 | 0.99 |  |
| `cold-clients` | 0 | 358 ms | 2.38 | 0.99 |  |
| `hot-shard` | 0 | 332 ms | 2.42 | 0.80 |  |
| `moving` | 0 | 827 ms | 2.81 | 1.06 |  |
| `pulsed` | 0 | 228 ms | 2.46 | 1.02 |  |
| `shifting-ranking` | 0 | 274 ms | 2.28 | 0.99 |  |
| `flood` | 0 | 401 ms | 3.17 | 1.01 | 1.18 |
| `flooded-leader` | 1 | 815 ms | 3.05 | 1.21 | 1.28 |
| `flood-absent` | 0 | 186 ms | 2.58 | 0.92 | 1.09 |
| `flood-distinct` | 0 | 141 ms | 2.56 | 0.98 | 1.13 |
| `flood-handshakes` | 0 | 137 ms | 2.51 | 0.97 | 1.04 |
| `flood-large` | 1 | 840 ms | 3.31 | 1.14 | 1.27 |
| `flood-one-shard` | 0 | 117 ms | 3.09 | 0.96 | 1.11 |

- `flood-spread`, which floods 45% of the nodes, and `share-sweep`, which blocks up to 30%, missed no read.
- `phones-blocked` and `phones-flooded` use TLS at a round trip of 80 ms, and missed no read. The median is 98 to 103 ms, and a cold read's p99.9 is 946 to 971 ms.
- † With 1% or 5% of the peer packets lost, neither `insider` nor a key with 280 writes/s missed a read. A loss of 5% adds 21 to 23% to the peer bytes.
- † With 80 ms between all of 22 four-core machines, `insider` missed no read. The median was 268 ms, and the warm p99.9 1,458 ms.
- In `control`, on one machine, at least 99.996% of the reads of healthy shards met their deadline (A10).

## Slow machines

`insider-slow-machines` is `insider` with a third of the nodes paused for 30% of the time, in pauses of up to 200 ms, and with 100 ms added to their syncs.
These runs of `6e13d49` have 256 nodes on one 32-core machine with one disk: `shiftkv-lab run scenarios/insider-slow-machines.yaml --seed SEED`. All were valid, and no write of the attack phase missed its 5 s.

| Seed | Missed reads | Median | Warm p99.9 | A3 | Host steal |
|---|---|---|---|---|---|
| 911 | 0 of 2,103,554 | 17.7 ms | 1,188 ms | 2.74 | 7.7% |
| 912 | 0 of 2,071,704 | 12.0 ms | 1,229 ms | 2.74 | 0.1% |
| 913 | 0 of 1,690,293 | 15.4 ms | 983 ms | 2.84 | 0.1% |

## Against etcd

[`shiftkv-lab bench`](../docs/benchmark.md) `--rate 2000000 --warm-up 10s --duration 5s` saturated each system in turn, on loopback on one 32-core machine, with 100,000 keys
of 1 KB. Writes add `--mix put --duration 8s`. The pause uses `--keys 3000 --mix get=30,put=1 --pause-leader 3s --warm-up 1s --duration 6s`.
64 nodes use `--concurrency 4096 --warm-up 20s` and `GOMAXPROCS=1`. Single figures are medians of three runs.
This comparison has not been repeated, and its method differs from that of [the current figures](#three-nodes-at-saturation).

| | `a136937` | The release before it | etcd 3.7.5 |
|---|---|---|---|
| 3 nodes: reads a CPU-second | 13,812 | 18,248 | 6,533 |
| 3 nodes: writes a CPU-second | 3,044 | 3,142 | 2,901 |
| 3 nodes: writes/s | 13,022 | 14,242 | 32,067 |
| 3 nodes: longest read while the leader is paused | 124 ms | 163 ms | 1,525 ms |
| 64 nodes: reads a CPU-second | 4,683; 5,137 | 6,628; 6,546 | |

A node uses every core of its machine or cgroup. Nodes with the same IP address divide the cores, unless their public listeners have TLS.
The `GOMAXPROCS` environment variable overrides both rules. Below saturation, two processors need about a tenth less CPU time than 32.
