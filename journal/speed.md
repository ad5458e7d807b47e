# CPU for each read and write

The method and the final figures are in [docs/performance.md](../docs/performance.md). Figures here are operations for each
server CPU-second at 3 nodes. Single changes were measured once, mostly with three clusters side by side on separate cores.
Two such clusters with the same write path gave 1,932 and 2,359, so **a difference under 20% is not established.**

## Roofline

Estimates from a TCP exchange at 20 µs, a UDP round trip at 20 µs, and a Pebble get at 21 µs.

| | A read | A write |
|---|---|---|
| TCP | 2 segments; 2 reads and 1 write: 20 µs | The same: 20 µs |
| Datagrams | 2 for each barrier, shared by its readers: under 5 µs | 2 copies that fill a datagram each, and shared Raft messages: 25 µs |
| Disk | 0.25 value reads with an ideal 8 MiB cache: 5 µs | 3 copies and about 3 KB of pages, each to the log and to a file: about 60 µs |
| Syncs | None | 3 for copies and 3 for Raft, each shared by tens of writes: about 15 µs |
| Floor | 30 µs | 120 µs |
| Before, at `7bade63` | 178 µs (5,632; 5,774; 5,326) | 640 µs (1,374; 1,609; 1,565) |
| After | 92 µs (10,674; 10,910; 11,407) | 370 µs (2,802; 2,383; 2,689) |

Without blob files, at `0fe5ada`, a write takes 520 µs (1,966; 1,918; 1,792), against 440 µs for etcd in the same runs.
With them, both were at three times the floor. Of a read, 21% is TCP, 19% Pebble gets, 10% garbage collection and 4% the scheduler. Of a
write, before the last storage changes, 31% was flushes and compactions and 24% the event loop.

## Changes

| Change | Alone | Cost | Kept |
|---|---|---|---|
| `GOMAXPROCS` 2 instead of 32 | Reads 4,998 to 11,634; writes 1,444 to 2,051 | Peak reads/s 84,000 to 64,000; writes/s 19,000 to 11,000 | Yes |
| `GOMAXPROCS` 1 | Reads 13,548; writes 2,214 | 39,000 reads/s and 5,000 writes/s | In a crowded `shiftkv dev` |
| `GOGC` 100 | Reads 7,877 to 11,257; writes 1,898 to 2,182, in consecutive runs | 47 to 89 MiB at saturation | While busy |
| At most 4,096 compacted Raft entries | Not timed alone. With `GOGC` 100, collection fell from 31% of a read to 10%. | A member that lags further needs a snapshot | Yes |
| Raw system calls on client sockets | At 1,500 reads/s, 2,149 to 3,033. Nothing at saturation. | A Linux-only file | Yes |
| Values in blob files | Writes 1,560 to 1,832 | Pebble 2.1.7 does not check blob files at Open, and panics in the rewrite of a damaged one, again after each restart. | No: adopted, then removed |
| No compression | Writes 1,542 to 1,560. Snappy was 3.4% of the profile. | Disk space for text | Yes |
| 2 ms between busy syncs | Writes 2,013 to 2,327 with 3 ms, which is within the noise | Up to 2 ms for each sync under load | Yes |
| 64 KiB more memtable | 1 MiB puts 10 to 18, together with the two rows above, and with 50 keys instead of 100. etcd went from 20 to 14. | 128 KiB | Yes |
| 32 MiB of cache, 8 MiB memtables | Reads 14,519 against 10,910. Writes 2,982 against 1,603 once, and 2,500 against 2,383 once. | About 100 MiB | Through `cache_size` |
| A direct path for a member's own reads | Reads 9,566 to 10,550 once, and 11,194 to 11,000 once | 85 lines and a later first hedge. It also fails `TestLostShardIsRestoredAlone`, with a wrong "absent". | No: a patch in commit `53b81f6` |
| Pages of 4 KB | Reads 10,633 to 10,487; writes 1,603 to 2,245 | Four times the page table | No |
| `L0CompactionThreshold` 4 | Reads 7,693 to 7,877; writes 1,832 to 1,898 | | No |

The first profile, on a starved machine, put the scheduler at 15%. With 32 free cores it was 32%: each hand-off woke a thread that
then searched for work. etcd gains as much from the same limit, so this is a better default and not a better design.

A 1 MiB put was the worst gap, at half of etcd's. It was just over half a memtable, so Pebble flushed each one separately.

Not tried: a lighter `api.Call` and fewer deadline calls (1 to 2% of the profile each), and keys that sort by creation.

## The cache

Counted on one node at 1,000 reads/s, which does not depend on the machine's load.

| Policy, 8 MiB | Disk reads for each read | Allocated for each read |
|---|---|---|
| LRU | 0.56 | 13.0 KB |
| Segmented LRU, with single records of local pages (commit `8b0b25b`) | 0.52 | 14.1 KB |
| Segmented LRU (chosen) | 0.49 | 11.3 KB |

I expected single records to halve the disk reads, because the pages alone exceed the cache. They did not, and each miss reads and
hashes a whole page. The timed figures were taken with the second row. Uniform reads, at 0.63 times etcd, are now the worst gap:
they need two Pebble gets and a 16 KB digest, where etcd follows a pointer into a mapped file.

## 1 KB values inside the record

`core.Tuning.InlineValueSize` 2,048 against 128, two runs:

| | Reads | Writes | Resident under writes |
|---|---|---|---|
| In the p-store (chosen) | 7,877; 11,194 | 1,898; 1,932 | 147; 205 MiB |
| In the record | 9,510; 12,628 | 2,476; 2,937 | 226; 341 MiB |

Inline values save a round of copies and its sync. But a page then holds a tenth as many records, so the page table that every
rotation sends grows tenfold, and each value goes to every member: 37 in a large cluster, instead of 16 holders. It was not measured
under attack or above 3 nodes.

## 64 nodes

A read costs 241 µs at 86,000 reads/s and 535 µs at 25,000. In the slower run `sendmmsg` was 19%, `epoll_pwait` 11%, the storage
reader 17% and sysmon 7%. The cost falls with the rate of each node, and 32 cores cannot saturate 64 nodes. The caches were also
cold, since each node saw only a few thousand reads.

## Three failures on a starved machine

They were seen at a load average of 170 to 460, with all servers sharing under one core. None recurred on a quiet machine, even
before these changes. Starvation is the likely cause, and was not tested again.

| Failure | On the quiet machine, at `7bade63` |
|---|---|
| A 1 MiB put had no answer in 20 s | No error, and at most 407 ms with 16 in progress. Each put cost 90 ms of CPU, and a hedge repeats that. |
| Writes fell to 277/s, with 2.49 requests each | 13,800 to 19,200/s, at most 1.01 requests each, no error |
| A read took 2.8 s with the leader paused | 46 ms at 10,000 operations a second |
