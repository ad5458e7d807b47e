# The latency and the cost of a write

Targets: a median of 60 ms in the insider scenario with fewer packets and less CPU time, and 1.5 times the writes a CPU-second of `c3d337a` on 3 nodes.

## A write in a large group

`TestWriteCost` simulates the writes of the insider scenario: 256 nodes, 5 shards, groups of 27, and 310 Zipf writes a second of 32 to 2,016 bytes. The counts are datagrams for each write, from one seed.

| Stage | Before | After | Median latency before |
|---|---|---|---|
| Relay and proposal, with their replies | 4.7 | 4.7 | Four hops of about 0.5 ms |
| Appends | 26.0 | 26.4 | **About 100 ms of lingering** |
| Their responses, each after a sync | 2.1 | 4.2 | One round trip and a sync |
| Heartbeats and their responses | 1.0 | 0.2 | None |
| Value offload | 12.7 | 8.9 | None |
| Deletions | 1.5 | 1.2 | None |
| Zone confirmation | None without a critical zone | | |
| Total | 48.1 | 45.5 | 107 ms, and 53 after |

So the latency was one rule: a batch lingered for 270 ms or 16 writes. Over half of the datagrams are the value's 26 copies, which no pacing changes.
A median of 60 ms needs a batch about every 100 ms, and so twice the syncs. The other changes pay for that.

| Change | Datagrams | Messages | Syncs | Median, ms | Kept |
|---|---|---|---|---|---|
| None | 48.1 | 16.8 | 2.8 | 107 | |
| Batches of 6 writes | 51.3 | 20.8 | 4.8 | 56 | |
| Batches of 5 | 52.4 | 21.5 | 5.1 | 53 | Yes, and one write for each 5 members in a larger group |
| Also 240 KiB of fresh values, offloaded 120 at a time instead of 40 | 47.6 | 17.5 | 5.0 | 54 | Up to 512 nodes |
| Also no periodic heartbeat to members that answer appends | 45.5 | 16.2 | 5.0 | 53 | Yes |
| Instead 360 KiB, and deletions that wait three times as long | 44.7 | 15.6 | 4.9 | 54 | No: a burst of 3 MB from the leader |

Rows that should be equal differ by about one datagram, because the window of 20 s holds few offloads.

At 4,096 nodes the copies of one offload rarely share a holder, so a larger one would only lengthen the leader's burst. It stays at 40 KiB there. The larger budget adds 2.3 KB/s to each node's rotation traffic (calculated).
With 1,024 nodes, groups of 37 and 39 writes a second in each shard, the datagrams fell from 78.6 to 74.6, and the median from 134 to 73 ms. Syncs rose from 8.3 to 10.2, and each [now costs one fsync instead of two](one-sync-a-commit.md).

### Real processes

256 nodes on an idle 32-core machine, with the insider scenario's writes, 100 reads a second, epochs of 15 s and no attack. The costs include the idle cluster and its rotations.
The second column has these changes, the single fsync, and a cheaper HTTP parser.

| | `6a75525` | `32d4702d` |
|---|---|---|
| Median write, ms | 111; 110; 110 | 56; 56; 55 |
| p99, ms | 274; 276; 276 | 147; 147; 147 |
| CPU of all nodes for each read, ms | 43.5; 40.2; 45.7 | 36.1; 34.7; 35.3 |
| Packets for each read | 627; 652; 697 | 626; 627; 625 |

In `insider` itself, shortened to 15 s of attack with pregenerated keys, the median write was 116; 115; 124 ms at `c3d337a`, and 58; 56; 57 ms after. All six runs were valid, and no read missed.

With groups of 17, a batch for each 5 members had 3 writes. The median fell from 93 to 36 ms, but a write cost 11% more CPU time, so a batch has at least 5.

### Not built

| Option | Verdict, calculated |
|---|---|
| Append at once only to a majority and spares, and to the others in larger batches | Saves 2 of 46 datagrams and 29% of the log syncs. Every member serves reads, so the others would fetch entries in nearly every slot, and a blocked member would need a further timeout. |
| Propose directly, unless the key is hot | Saves 2.4 datagrams. A coordinator [learns too late](fresh-values.md#a-hot-key) that a key is hot. |
| Erasure codes, or values on fewer members | The only way below one datagram for each member. It changes what a majority guarantees after old disks. |

## Three nodes at saturation

**The target is missed.** Three alternating runs on an idle 32-core machine, with one load generator. The new version also has a cheaper HTTP layer and segmented sends, and by default takes 10 processors there instead of 2.

| | `c3d337a` | New | Ratio of the medians |
|---|---|---|---|
| Writes a CPU-second, `GOMAXPROCS=2` | 3,450; 3,321; 3,144 | 4,447; 4,179; 3,714 | 1.26 |
| Writes/s | 15,347; 14,785; 13,488 | 19,263; 17,888; 16,555 | 1.21 |
| Writes a CPU-second, default processors | 3,178; 3,197; 3,321 | 3,542; 3,389; 3,513 | 1.10 |
| Writes/s | 13,855; 13,702; 15,231 | 23,200; 21,790; 19,996 | 1.57 |

| Change | Gain alone |
|---|---|
| [One fsync a commit](one-sync-a-commit.md) | `fdatasync` and the log's goroutine fell from 6.9 to 5.2% of the profile. |
| The flush budget follows the last minute's writes, and not only the last 19 minutes' | With keys of 1 KB, 2,086 to 2,505 writes a CPU-second in one pair of runs. With short keys, planning fell from 1.4% of the profile to under 1%. |
| A search of the results that decodes no row | Lookups fell from 2.1 to 1.4%. |
| A writer's token is reused for 20 ms, because the write checks it again | The checks in the handler fell from 2.9 to 1.4%. |
| Growing a request's stack at once | None: 2.4 to 2.3%. Removed. |
| `GOGC=200` | Collection fell from 6.8 to 3.8%, for about 100 MiB a node. Not adopted. |

Timings on the shared machine varied by 25% between runs of one program, so the single changes are given as shares of a `perf` profile.

### What remains

| Part | Share |
|---|---|
| Pebble: memtable, log, flushes and compactions, with their system calls | 22% |
| HTTP, with 6% for TCP | 20% |
| Applying each entry on three members, with 3.4% for decoding it | 16% |
| The coordinator, holders and proposals on the event loop | 17% |
| The transport, with 7% in the kernel | 10% |
| Garbage collection | 6% |
| The scheduler and sysmon | 7% |

No function has over 4%. Allocation is 10%, spread over the rows, and its largest caller has 1.1%. The floor of 35 µs counts no table file and no state machine.
Putting values in the log removes one replicated stage, but writes them twice, and an earlier prototype gained nothing. A value log outside Pebble would save at most half of the first row, and needs its own recovery, checks and collection.

### Compared with `c3d337a` again

`7eae9047` ran alternately with `c3d337a` on an idle 32-core machine, each with its own generator, 10,000 keys and 4 s of measurement. Every history was linearizable.

| | `c3d337a` | `7eae9047` | Ratio of the medians |
|---|---|---|---|
| Writes a CPU-second, `GOMAXPROCS=2` | 3,338; 3,499; 3,950 | 3,541; 3,687; 3,709 | 1.05, within the spread |
| Writes a CPU-second, default processors | 3,733; 3,445; 3,778 | 3,016; 3,046; 3,251 | **0.82** |
| Writes/s, default processors | 17,034; 15,598; 17,560 | 19,696; 20,041; 21,260 | 1.18 |

So the code is no dearer. The deficit comes with the 10 processors that a node takes by default, where `c3d337a` took 2, and which raise its reads and writes a second.
On 4 shared cores, the profiles differ in small parts: stack growth has 1.9% instead of 0.3, the verified decoding of a command 2.5% instead of 1.6, and the change feed 1.1%. Sending datagrams has fallen from 9.2 to 6.3%. No change was made.
