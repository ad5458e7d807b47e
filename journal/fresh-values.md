# Fresh values, merged writes and lingering batches

## The problems

- The one write in thirty cost as much CPU as all reads. Each synced 16 copies, and shared 27 log syncs with about one other write.
- At full scale one key takes 280 writes/s. Each of its roots received 560 puts and deletions a second, and its leader and each
  member 280 requests, while the mean node receives about 200.

## The cost of a write

In this section, the values of a batch share their holders. [That was replaced](#each-value-on-its-own-roots).
Simulated, one seed: 256 nodes, groups of 27, two shards of 6,250 keys, Zipf writes of 32 to 2,016 bytes for 120 s, and no reads.
The counts are for each write, less those of the idle cluster. The first four rows each add one change.

| Variant | Writes/s a shard | Syncs | Messages | Datagrams | Requests | Median, ms | p99, ms |
|---|---|---|---|---|---|---|---|
| Before | 19.5 | 28.8 | 65.4 | 73 | 54 | 49 | 97 |
| A member relays each write | 19.5 | 28.7 | 67.1 | 75 | 55 | 50 | 111 |
| Values in the log, settled in batches | 19.5 | 13.8 | 36.3 | 61 | 39 | 48 | 113 |
| **Batches linger** | 19.5 | 7.0 | 21.4 | 49 | 38 | 125 | 271 |
| Without, and with lingering | 39 | 7.7, 3.1 | 20.6, 11.1 | 48, 40 | 38, 38 | 52, 136 | 117, 277 |
| Without, and with lingering | 78 | 4.1, 2.0 | 13.2, 9.1 | 42, 38 | 39, 39 | 54, 100 | 122, 265 |

A shard takes 39 writes/s at full scale, and 78 in the insider scenario with 4 shards. At 39:

| Change, alone | Effect | Decision |
|---|---|---|
| 60, 120 or 240 KB of fresh values a shard | 3.3, 3.1 and 3.1 syncs; 41, 38 and 36 requests | 120 KiB |
| The leader sends the deletions of flushes, with a flush for about every 16 writes | 1.2 notices a write instead of 6.3 | Adopted |

Real processes: 256 nodes on 32 cores at the insider scenario's rates, with no attack, 16 shards, epochs of 15 s and 12 s of measurement.
Three runs of 82a959e alternated with three of these changes alone.

| Variant | CPU, µs a read | Median write, ms |
|---|---|---|
| Before, almost no writes | 801, 826, 900 | |
| Before | 1,757 (an invalid run), 1,543, 1,457 | 52 to 62 |
| After | 1,053, 933, 977 | 128 |
| After, 4 shards | 1,055, 980, 1,074 | 97 to 99 |

By the medians, writes fell from 717 to 151 µs a read. The spread of the runs is about 100 µs. With 4 shards a read cost 16 KB of peer traffic
instead of 4.7, probably because read replicas then followed every value. With the later thresholds for relays, the simulator starts no replica at that load.

Groups of up to 7 keep the old path. Three nodes saturated at 19,478, 20,445 and 19,675 puts/s before, and at 21,286, 21,220 and 14,235 after.
In the last round the CPUs waited 29 s for their host.

**Roofline.** Every member must receive a value once, which is 24 datagrams, and about half of the values need 16 copies, which is 7. A median of
200 ms allows 2.5 batches a second, or 3.5 syncs a write at 19.5 writes/s. At the saturated costs in [pacing.md](pacing.md), 11 µs a datagram
and 50 a sync, that is 17 µs a read. The counts above would cost 30. The remaining factor of five is presumably wake-ups, as for reads. It was not profiled.

## Options

The figures are calculated.

| Option | Verdict |
|---|---|
| Values stay inline in pages | Seven times the rows in the page table, which every rotation copies. |
| Several values in one object | A deletion needs reference counts or compaction, and a read needs offsets. |
| Several objects on the same holders | The same saving. Built, and then removed. |
| Appends to a majority and spares | At most 10 of 27 syncs. Any member serves reads, and the others would first fetch entries for every hot key. |
| A fixed append interval of 270 ms | A writer that waits for each write would be three times slower. |
| **Each write restarts the interval, up to 270 ms or 16 writes** | Such a writer keeps 90 ms. A proposal's hedge comes 180 ms later. |

At full scale a node receives about 45 KB/s of values in appends, and the mean leader sends 1.7 MB/s. Fresh values add 2.4 KB/s to rotation. Their copies, at
most 20 KB/s, now count as maintenance instead of as writes.

At 4,096 simulated nodes the busiest leader sent 4.7 to 5.4 MB/s. Each value goes to 36 members, so 39 writes/s and a hot key's 25 commands/s explain about 3 of them.
Only a tree of members would lower that, at a further hop for each commit. It was not built.

## Each value on its own roots

Up to 69f189f, a batch of 48 KiB shared the 16 holders of its first key. So settled data had lost Chameleon's hash points, and about 48 values
failed together. Now each value has its key's roots and its own seed, and only datagrams and syncs are shared. The simulation is the one above, for each write:

| Variant | Writes/s a shard | Syncs | Messages | Datagrams |
|---|---|---|---|---|
| Shared holders (69f189f) | 78 | 2.1 | 8.9 | 39.3 |
| Own holders | 78 | 8.9 | 22.5 | 50.9 |
| Also, a batch's copies for one node share a bundle, a sync and a reply | 78 | 4.4 | 13.3 | 43.4 |
| **Also, a holder waits up to 1 s for another sync** | 78 | 2.9 | 13.4 | 43.9 |
| Shared holders, and the adopted design | 39 | 3.2, 4.1 | 11.8, 16.6 | 43.0, 48.0 |

Requests and a write's latency are the same in all. At 4,096 nodes a batch's 640 copies rarely share a node, so the messages should approach the second row.

Only a settlement without a backlog waits for syncs, because a flush or a relocation occupies a job. Relocating a page with 125 values of 1 KiB on 256 nodes:

| Variant | Duration, ms | Syncs | Datagrams |
|---|---|---|---|
| Four values at a time, as in 3741562 | 200 | 2,072 | 4,895 |
| Shared holders | 40 | 125 | 2,595 |
| **Own holders, in bundles** | 42 | 616 | 3,460 |

## A hot key

Merging at the leader would leave it 280 requests/s. Advice to use a relay comes too late, since one of 4,096 coordinators sees that key once in 15 s.
So every write takes the extra hop. A merged command has one value and stores one record, and so counts as one entry, as a relay's merged read counts as one request.

A value of over 4 KiB is stored before the merge. Under a name with its write ID it spares the roots, and its flush then copies it to them, which doubles its cost.
A coordinator could pay that only for a key that it has stored within a minute. But at the onset each coordinator's first write still reaches the roots: at 256
nodes, 243 requests/s instead of 105. So that rule applies only above 16 KiB, where hundreds of writes a second are least likely.

A write that its relay had not answered in 0.5 s went to the leader unmerged. When the leader stalled for 1.2 s, 400 writes of one key became 320 commands.
Now it hedges to a second relay, and goes directly only after 1.5 s: 46 commands.

Simulated load ratios over 5 s, with Zipf reads and writes at the full scale's rate for each node, and no preloaded keys:

| Cluster | Hot key, writes/s | Load ratio |
|---|---|---|
| 256 nodes, 4 shards, no merging or fresh values, but write IDs in the names | 304 | 3.69 |
| 256 nodes, 4 shards | 304 | 3.26 |
| 256 nodes, 4 shards | 24 | 3.11 |
| 1,024 nodes, 32 shards, groups of 37 | 277 | 2.01 |

The hot key now adds 0.15. Cheaper writes lower the mean, which raises the ratio of a node in two of only four groups.
With each value on its own roots, the busiest node is still in two groups. At 304 and 24 writes/s its ratio is 3.10 and 3.14 with 4 shards, and 2.86 and 2.88
with the default of 5. Reads and barriers are 70% of its peer requests there, and log entries 28%.
