# Figures of the first release

These were measured up to `3741562`, with readers that shared one client. [Performance](../docs/performance.md) has the current ones.

## The insider scenario

[The harness](../docs/lab.md) ran `insider.yaml` on one 32-core AMD EPYC virtual machine: 256 node processes, 9,400 reads/s and 310 writes/s,
with 25 nodes blocked. The two commits ran alternately, on seeds 1 to 3. No read missed 2 s, and every write finished within 5 s.
[Guarantees](../docs/guarantees.md) defines the promises.

| | `5324d19` | The first working version, `c69bd01` |
|---|---|---|
| p99.9 in the worst 5 s | 162; 167; 176 ms | 224; 153; 159 ms |
| p50 | 23 to 24 ms | 20 to 22 ms |
| CPU of all nodes for each read, writes and maintenance included | 1,127; 1,113; 1,151 µs | 1,812; 1,724; 1,740 µs |
| Load ratio (A3) | 2.50; 2.43; 2.61 | 2.54; 2.17; 2.37 |
| Peak memory of a node | 76.9 MiB | 73.5 MiB |

The host was busy during the first run of `c69bd01`.

## A new TLS connection for every read

`tls-connections.yaml` meets A1 at `a5847a2`, on such a machine with `--load-cores 11`. The host took at most 0.3% of the attack phase.
The load generator uses over 9 cores, and the machine has no reserve: **most runs of earlier commits missed reads once the host took 3% or more.**

| Seed | 1 | 2 | 3 |
|---|---|---|---|
| Misses of 1.9 million reads | 0 | 0 | 0 |
| p50 | 42 ms | 46 ms | 36 ms |
| p99.9 in the worst 5 s | 481 ms | 590 ms | 408 ms |
| Peak memory of a node (the gate is 80 MiB) | 78.1 MiB | 77.3 MiB | 76.6 MiB |

At `e401393`, all nodes together used 1,714 to 1,772 µs of CPU for each read. [The journal](tls-connections.md) has the profile.

## Other attacks

The same size and rates, at `a5847a2`, on seed 3 only. Every run passed its gates, and every history was linearizable. No read missed 2 s,
except in `censorship-exposed`. Each run used one 32-core machine, which lost up to 9% of the attack phase to its host.

| Scenario | p99.9 in the worst 5 s | Load ratio (A3) | Peer requests, over normal (A5) | Recovery (A7) | Peak memory |
|---|---|---|---|---|---|
| `insider` | 168 ms | 2.41 | 0.99 | 0.1 s | 78.4 MiB |
| `block-inbound` | 172 ms | 2.09 | 0.96 | 0.5 s | 59.1 MiB |
| `block-peers` | 180 ms | 2.02 | 0.98 | 0.6 s | 59.1 MiB |
| `flood` | 182 ms | 2.10 | 1.02 | 0.6 s | 59.3 MiB |
| `pulsed` | 172 ms | 2.07 | 1.02 | 0.4 s | 58.7 MiB |
| `moving` | 311 ms | 2.52 | 1.12 | 0.3 s | 59.3 MiB |
| `breaking-story` | 338 ms | 2.02 | 0.90 | 0.2 s | 60.9 MiB |
| `shifting-ranking` | 498 ms | 2.29 | 1.08 | 0.4 s | 56.2 MiB |
| `hot-shard` | 442 ms | 2.12 | 1.00 | 0.2 s | 63.0 MiB |
| `censorship` | 216 ms | 1.97 | 0.99 | 0.5 s | 57.9 MiB |
| `censorship-exposed` | 204 ms | 2.54 | 1.03 | 0.3 s | 70.5 MiB |
| `stolen-secrets` | 163 ms | 2.42 | 0.99 | 0.6 s | 59.3 MiB |
| `flooded-leader` | 471 ms | 2.41 | 1.48 | 0.2 s | 62.4 MiB |
| `probing` | 307 ms | 3.04 | 1.32 | 0.9 s | 70.7 MiB |
| `cold-clients` | 234 ms | 2.19 | 1.00 | 0.3 s | 59.7 MiB |

- **Three runs of the preceding commit failed**, while the host took 7 to 11% of the attack phase: `flooded-leader` missed 4,922 reads, `hot-shard` missed 93,
  and `shifting-ranking` failed A7. [The cause is not established](overload.md#three-failures-on-a-busy-host).
- In `censorship-exposed`, 5 reads failed while their keys were still exposed.
- `stolen-secrets` disclosed no byte. `probing` found 7 of the 14 members that it needs.
- `share-sweep` had no miss with up to 30% of the nodes blocked. At `2ed447f`, that share cost up to 14,726 misses: many in the first 3 s, and then
  those of about a sixteenth of the keys, which is one shard's share. No answer was wrong.
- In `control`, with the layout frozen, 220,344 of 221,955 targeted reads ended in an explicit error, at `5324d19`.
- Two runs of earlier commits, of `hot-shard` and `probing`, failed for [unknown causes](pacing.md#advice-that-an-attack-triggered).

## Overload

`overload.yaml` raises the reads to 75,000 a second for 10 s, about 1.4 times what one 32-core machine serves. At `a5847a2` it passes its `goodput`
gate of 80%. The host took at most 0.1 cores during the bursts; [on a busy host the gate fails](overload.md#the-gate-needs-a-constant-capacity).

| Seed | Goodput in the worst second | In the best | Share | Recovery (A7) |
|---|---|---|---|---|
| 1 | 51,210 reads/s | 57,306 | 89% | 2.3 s |
| 2 | 43,924 reads/s | 53,974 | 81% | 2.4 s |
| 3 | 45,570 reads/s | 55,376 | 82% | 1.3 s |

- Every write during the attack finished within 5 s, and no node exceeded 66 MiB.
- **At twice the saturation rate the gate fails**: 29% in one run with `read_factor: 12`. The nodes stayed under 62 MiB, and recovered in 3.7 s.
  The probable cause is the load generator, which shares the machine.
- The clients' congestion control drops most of the excess before it reaches a node. Clients without it can collapse the goodput.
- The load generator [maps its heap beforehand](../docs/lab.md). Without that, its waiting calls stall it, and the share has been 50% or less.
  An application with 100,000 waiting calls would stall too.

## Scale

**`full-scale.yaml` has not passed.** At 4,096 nodes, 150,000 reads/s and 5,000 writes/s ran for ten minutes with 409 nodes blocked,
2% crashing and one machine's power cut. The flood that followed saturated the machines, and was stopped after two minutes. All 145
million operations were checked, and were linearizable. [The journal](full-scale.md) has the causes of the misses.

One run each, on virtual machines with an MTU of 1,500, with 10% of the nodes attacked.

| Nodes | 64 | 256 | 1,024 | 4,096 |
|---|---|---|---|---|
| Commit | `b204d5c` | `33e4d5e` | `ed3f311` | `c29bf39` |
| Machines, and cores of each | 8, 3 | 16, 5 | 64, 4 | 228, 5 |
| Keys | 3.1 million, in 4 shards | 470,000 | 2.2 million | 20 million |
| Attack | 120 s blocked | 35 s blocked, 25 s flooded | 40 s blocked, 40 s flooded | 600 s blocked |
| Reads that missed during it | 0 | 0 | 75, at the flood's onset | 27,073 of 91 million |
| p99.9 | 362 ms in the worst second | 253 ms in the worst 5 s | 1,352 ms in the worst 5 s | 477 ms in the median second |
| Peer requests for each read | 3.2 | 3.2 | 4.3 | 4.4 |
| CPU for each read | 1,860 µs | 1,680 µs | 2,010 µs | 2,090 µs |
| Maintenance: mean, busiest node (A6) | 31, 53 KB/s | 13, 24 KB/s | 17, 60 KB/s | 44, 333 KB/s |
| Load ratio (A3) | 2.18 | 2.18 | 2.58 | 4.95 |
| Peak memory | 147 MiB | 78 MiB | 87 MiB | 243 MiB; 113 on the median node |

- The 64-node run is `density.yaml`, with the 49,000 keys a node of a cluster with 200 million. Its default cache is 32 MiB, not 8. It
  failed its memory gate, and A1: its load had no ramp, and 9,690 reads missed in the first 10 s.
- The floods of this table were weaker than those above, because their attacker had congestion control.
- With an 80 ms round trip between all machines, clients included, 256 nodes with 10% blocked for 25 s missed no read. The median
  was 350 ms, and p99.9 in the worst 5 s was 1,352 ms.

## Against etcd

With the defaults of both, 3 nodes of shiftkv serve about 2.7 times etcd's reads for each CPU-second, and 1.0 to 1.1 times its
writes. etcd's peak rate of writes is about twice as high, and with shiftkv's runtime settings its writes cost less. At 64 nodes
a read costs within a tenth of etcd's at 3.

### Method

[`shiftkv-lab bench`](../docs/benchmark.md) drove `shiftkv dev` through the Go client, and three members of etcd 3.7.5
over gRPC. Both ran on loopback, without TLS or cgo, on a 32-core AMD EPYC virtual machine with Go 1.26.8. Unless a section says
otherwise: 100,000 keys of 1 KB, Zipf 0.99, `--rate 2000000 --warm-up 10s --duration 5s`, 512 operations in progress, and the
systems ran alternately, each alone on the machine. Semicolons separate runs. The commit is `4c038ad`, or `38f1c0e` where marked †.
Every run of shiftkv was linearizable and had no error.

### Three nodes

| Workload | System | Operations a CPU-second | Ratio | Operations/s | Peak resident |
|---|---|---|---|---|---|
| Reads | shiftkv | 15,863; 15,877; 16,170 | 2.64; 2.67; 2.80 | 88,000 to 90,000 | 209 MiB |
| | etcd | 6,019; 5,946; 5,777 | | 74,000 to 76,000 | 261 MiB |
| Writes: `--mix put --duration 8s` | shiftkv | 2,426; 2,656; 2,618 | 1.11; 1.06; 1.01 | 11,500 to 12,100 | 357 MiB |
| | etcd | 2,194; 2,506; 2,594 | | 22,200 to 29,000 | 177 MiB |
| † Reads of 6 times `cache_size`: `--zipf 0 --keys 200000 --warm-up 6s` | shiftkv | 12,449; 12,138; 11,695 | 1.89; 1.95; 1.79 | 64,000 to 69,000 | 229 MiB |
| | etcd | 6,580; 6,237; 6,544 | | 85,000 to 88,000 | 446 MiB |

† With `GOMAXPROCS=2` and a timer slack of 500 µs for etcd too, on 14 cores of a machine that ran other jobs:

| Operations a CPU-second | shiftkv | etcd | Ratio |
|---|---|---|---|
| Reads | 14,354; 11,533 | 6,879; 7,779 | 2.09; 1.48 |
| Writes | 2,262; 1,896 | 2,687; 2,558 | 0.84; 0.74 |

† An idle, empty node uses 23 MiB and at most 0.36% of a core, in three runs of 25 s. On a machine with a load average of
60 or more, the mean was 0.46 to 0.55%.

### A paused leader

At saturation, with `--keys 3000 --mix get=30,put=1 --pause-leader 3s --warm-up 1s --duration 6s`. The times are from the call
to the answer.

| | shiftkv | etcd |
|---|---|---|
| Longest read | 148; 136; 176 ms | 1,276; 1,115; 1,209 ms |
| Longest write | 613; 568; 485 ms | 3 to 10 s, which includes those already sent to the paused member |

### 64 nodes

All nodes ran on the one machine, with `GOMAXPROCS=1`.

| Reads in progress | Reads a CPU-second, over all nodes | Ratio to 3 members of etcd | Reads/s | p50 | Peak resident |
|---|---|---|---|---|---|
| † 1,536 | 5,166; 5,448; 5,407 | 0.80; 0.86; 0.79 | 63,000 | 22 ms | 133 MiB |
| 4,096, with `--warm-up 20s` | 5,463; 6,138; 6,311 | 0.91; 1.03; 1.09 | 87,000 to 104,000 | 38 to 43 ms | 159 MiB |

The cost of a read falls with the rate of each node, because more reads share a datagram and a wake-up.

### Other operations

† Operations a CPU-second. One run of 4 s each after 3 s of warm-up, side by side, with each cluster and its load on seven
cores of a machine that ran other jobs.

| Operation | Keys | shiftkv | etcd |
|---|---|---|---|
| Get, 100 B | 20,000 | 20,724 | 9,326 |
| Put, 100 B | 20,000 | 8,201 | 4,031 |
| Get, 1 MiB, 16 in progress | 50 | 1,633 | 607 |
| Put, 1 MiB, 16 in progress | 50 | 27 | 34 |
| Get of an absent key | 20,000 | 23,490 | 11,551 |
| Conditional put, uniform | 20,000 | 2,648 | 2,743 |
| Deletes and puts, one to one | 20,000 | 5,685 | 3,605, unverified: [the check timed out](../docs/benchmark.md) |

The time of one command for a 1 KB value, as medians of 41. It includes the start of the process, which is 11.5 to 12.5 ms for
`shiftkv --version`.

| | `curl` | `shiftkv` |
|---|---|---|
| Get | 13.4; 14.0; 12.5 ms | 13.9; 15.1; 13.7 ms |
| Put | 17.8; 16.7; 15.9 ms | 16.0; 17.5; 14.7 ms |

## Tuning

| Setting | Default | Effect |
|---|---|---|
| `cache_size` | 32 MiB up to 64 nodes, falling to 8 MiB at 256 | Saves disk reads, most of all once the index pages fit: about 120 bytes a key. Pebble's memtables and block cache take a further 7/8 of `cache_size`, from 7 to 112 MiB. |
| `GOMAXPROCS` | At most 2, or every core if the public listener has TLS | More raises the peak throughput, and the CPU time of each request. |
| `GOGC` | 30, and 100 while a node starts 2,000 operations a second or more | More saves CPU time and costs memory. |
| Timer slack (`TimerSlackNSec` of systemd) | 500 µs, on Linux without cgo | Slows the polling of Go's runtime after each fsync. A node keeps any inherited value other than the kernel's 50 µs. |

[The journal](speed.md) has the rooflines, the profiles and the gain of each change.
