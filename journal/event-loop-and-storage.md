# The event loop and the store

Measured on a 32-core AMD EPYC virtual machine with Go 1.26.8 and Pebble 2.1.7, with `GOMAXPROCS=2`, three runs each.
Other jobs kept the load average at 7 to 13, so compare figures only within a table.

## The problem

The tests run 256 nodes on one machine. An encrypted round trip costs about 20 µs at saturation and about 600 µs at 600 a
second, so wake-ups, not work, set the cost of a node. Each node also has to stay under 80 MiB.

## The loop has no goroutine

A loop goroutine with a channel would add a wake-up to every datagram, HTTP request and disk completion. Instead the
caller of `Run` executes the batch itself, and a caller that finds the loop busy leaves its task and returns. The channel
design was rejected from the figures above, and not built.

| `go test -bench . ./internal/eventloop` | Time |
|---|---|
| An uncontended `Run` | 68 to 70 ns |
| Two batches that start and stop the earliest timer | 467 to 488 ns |

- A caller runs at most four batches, and then hands the queue to a new goroutine. The queue holds 1,024 tasks, after which
  `Run` blocks. So the task may run after `Run` returns, and the node has to copy the transport's batch slice.
- The runtime timer follows the top of the heap in both directions. Leaving it armed for a stopped timer would save the
  0.3 µs above, and cost a wake-up. Every batch also runs the timers that are due.
- The flush runs after the loop is released, so that system calls overlap the next batch. That broke a promise of
  `env.Clock`: the flush of one batch could send messages of the next before its `RunAfterBatch` callbacks. The node
  now holds a batch's messages until the batch ends (`batchedNetwork`). This was found by reading, not by a failure.
- `Write` and `Read` wake nobody. The flush does. Otherwise the writer would start an fsync for the first write of a
  batch, and the second would wait for two.

| `go test -bench . ./internal/storage`, 1 KB values, through the loop | 1 in flight | 64 in flight |
|---|---|---|
| Synced write | 334 to 394 µs | 17.8 to 18.4 µs |
| Read among 50,000 keys | 14.6 to 15.2 µs | 10.7 to 12.3 µs |

## Idle wake-ups

I expected Pebble's disk health checker to be the cost. It is a ninth of it. The rest is the default compaction scheduler,
which ticks every 100 ms in case the allowed concurrency has changed. One idle store, for 10 s:

| Variant | CPU each second | Voluntary context switches each second |
|---|---|---|
| With the default scheduler | 2.4 to 2.7 ms | 51 |
| With the health checker | 0.29 to 0.31 ms | 5.4 to 6.0 |
| With neither (chosen) | 0.02, 0.02 and 0.17 ms | 0.4, 0.5 and 4.8 |

For 256 nodes the ticker alone would be two thirds of a core. Pebble exports the scheduler without it only for tests,
so the store has its own, for one compaction at a time. The figures are from the former.
Without the health checker, a hung disk shows as a growing write queue: overloaded at 16 MiB, and an exit at 256 MiB.

## Memory and compaction

150,000 incompressible values of 1 KB under random keys, in synced writes of 50, then 30,000 random reads; no cgo. The
variants ran side by side. Unless a row says otherwise: 2 MiB memtables, a 7 MiB cache and a 10-bit Bloom filter.

| Variant | Write amplification | CPU a write | CPU a read | Peak resident |
|---|---|---|---|---|
| Pebble's sizes: 4 MiB memtables, 8 MiB cache | 7.4 to 7.5 | 75 to 77 µs | 38 to 42 µs | 36 to 37 MiB |
| Default compaction settings | 11.8 to 12.1 | 117 to 120 µs | 17 to 18 µs | 35 MiB |
| `LBaseMaxBytes` 16 MiB | 8.7 to 8.9 | 86 to 88 µs | 16 to 19 µs | 35 MiB |
| `L0CompactionThreshold` 8 | 7.6 to 7.7 | 77 to 79 µs | 17 to 18 µs | 35 MiB |
| Both (chosen) | 6.7 to 6.8 | 69 to 71 µs | 19 to 21 µs | 35 MiB |
| Both, without the filter | 6.7 to 6.8 | 68 to 70 µs | 35 to 50 µs | 35 MiB |

Pebble charges memtables to the block cache, so its own sizes leave no room for filters and indexes, and a read costs
twice as much. The small memtable was meant to save memory, and saves only 2 MiB: what it buys is that room, and logs
that preallocate 2.2 MiB instead of 4.4. Not measured: 16 KB values, and stores above 156 MiB.

## Memory of a whole node

`shiftkv dev --nodes 3` without cgo, and 16 clients that put 16 KB values and get them, one put to two gets, for 40 s. That
fills the 16 MiB cache. The four variants ran side by side, three times, at 380 to 1,220 requests a second: the load average
was 200 to 550. A first try with 1 KB values peaked at 40 MiB and proved nothing, because it never filled the cache.

| Variant | Idle | Peak resident | CPU of node 0 in the three runs |
|---|---|---|---|
| `GOGC=100`, `GOMAXPROCS=32` | 23 MiB | 83, 95 and 96 MiB | 10.8, 26.1 and 28.3 s |
| `GOGC=50`, `GOMAXPROCS=32` | 24 MiB | 70, 77 and 79.7 MiB | 11.0, 25.9 and 30.5 s |
| `GOGC=100`, `GOMAXPROCS=2` | 22 MiB | 79, 88 and 89 MiB | 9.2, 25.0 and 27.3 s |
| `GOGC=50`, `GOMAXPROCS=2` | 22 MiB | 66, 75 and 73 MiB | 9.6, 24.8 and 26.7 s |

So `node.Start` sets 50 unless `GOGC` is set. The margin under 80 MiB is thin. `GOMEMLIMIT=56MiB` gave 68 MiB in one slow
run, but a fixed limit would make the collector run constantly once an import or a larger roster raised the live heap.

## What the fault tests found in Pebble

1. **`recover` is not enough.** The first version turned Pebble's panics and `Fatalf` into a clean stop. An injected fsync
   error during a log rotation then ended the process with `fatal error: sync: unlock of unlocked mutex`, because Pebble panics
   between an unlock and a deferred unlock. Now a wrapper of the file system records the first write error and blocks its
   caller, so Pebble never sees one. That also stops Pebble's unlimited retries of a failed flush.
2. **A damaged manifest can open with a gap.** Pebble takes a truncated manifest for a torn write, forgets the newest tables,
   and replays the newest log on the older ones. The result had the last write, but was no prefix of the writes. Recovery
   tolerates an old disk, but not a state that never existed. Each batch now replaces a sequence key, and `Open` reports
   damage if more than one survives. A counter under one key would not work: the newest log overwrites it.
3. **The manifest's marker can become durable before the manifest.** Pebble syncs the directory once for both. A simulated
   crash that kept only the marker left a store that did not open. The wrapper now syncs the directory in between.

Damage that only removes the newest writes, such as a cut log, still opens silently under the same disk ID. It is an old
disk, and counts toward the bound on those.

## Damage: stop or continue

A read that hits a damaged block fails alone, since the copy exists on other nodes. A compaction that hits it stops the
node with exit code 78, since Pebble could never compact that range again. So a node with a damaged table serves until
then, and not for long under writes. At the start, an error means damage unless the operating system names another cause:
a full disk, a lock or a permission must never produce the advice to move the data aside.
