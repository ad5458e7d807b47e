# CPU for each read and write

The method and the final figures are in [docs/performance.md](../docs/performance.md). Figures here are operations for each
server CPU-second at 3 nodes. Single changes were measured once, mostly with three clusters side by side on separate cores.
Two such clusters with the same write path gave 1,932 and 2,359, so **a difference under 20% is not established.**
[The second round](#the-second-round) is at the end, and [request-overhead.md](request-overhead.md) has the third.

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
hashes a whole page. The timed figures were taken with the second row. Uniform reads, at 0.63 times etcd, were then the worst gap:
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

## The second round

Old and new ran alternately on a quiet machine, both under the new commit's load generator.

| Operations a CPU-second | `46bfb58` | `38f1c0e` | Cost now | Floor |
|---|---|---|---|---|
| Reads | 15,644; 15,815; 15,976 | 19,033; 19,746; 19,761 | 51 µs | 30 µs |
| Writes | 2,042; 2,069; 2,130 | 3,137; 3,179; 3,373 | 315 µs | 120 µs |
| Uniform reads | 7,209; 7,484; 7,257 | 12,449; 12,138; 11,695 | 82 µs | 46 µs, with one Pebble get |
| 64 nodes, 1,536 reads in progress | 3,873; 3,917; 3,815 | 5,166; 5,448; 5,407 | 185 µs | See below |

The range also includes [new pacing](pacing.md). At 64 nodes the throughput fell from 71,000 to 63,000 reads/s, and I did
not separate the pacing's share of that from the relay's.

**The old code already met the read target in this measurement**, at 2.4 times etcd. The earlier 1.75 came from another machine
and a warm-up of 1 s. A profile of writes had 11% in Pebble gets, which led to one cause: 5 s after its start, a node of a small
cluster reads all of its copies, and that pass overlapped the measurement. It stays, because a first start looks the same as an
old disk image. The warm-up is now 10 s, which also brings the first deletions of superseded values into the cost of a write.

### Each change alone

Each figure is one pair of clusters, side by side on seven cores each, at a load average of 30 to 230.

| Change | Alone | Cost | Kept |
|---|---|---|---|
| A default cache of 32 MiB in a small cluster | Reads 13,034 to 15,907; uniform 7,101 to 10,346; writes 1,859 to 1,937 | 127 to 219 MiB under reads | Yes |
| Table writes of 128 KiB instead of 4 KiB | Writes 1,788 to 2,109 | One buffer for each open table | Yes |
| Seeds that start with the time, and tables of 1 MiB | Writes 1,860 to 2,223 | A seed has 112 random bits, not 128. More files. | Yes |
| Timer slack of 500 µs | Writes at saturation +12%, +24%, -4% and +10%. At 600 to 2,000 operations/s, +14 to +21%. Reads at saturation and 64 nodes, +1 to +4%. | A Linux-only file. With `GOMAXPROCS=1` and the two rows above, the median read went from 1.3 to 1.7 ms. | Yes |
| Replicas of all 8 shards, and a coordinator as its own relay | In the simulator, 0.85 to 0.46 peer requests a read | Every node follows every hot shard | Own relay up to 64 nodes |
| Ordered seeds with the old table sizes | Write amplification 5.3 to 4.4; writes -5% and +12% | | No |
| Separate key ranges for pages and values | Writes 3,036 to 2,716 | | No |
| Profile-guided optimization | Reads 16,709 to 15,750; writes 2,247 to 2,209 | | No |
| Single-level table indexes | Uniform reads 10,473 to 10,138 | | No |
| 4 ms between busy syncs | Writes 3,157 to 2,799 | | No |
| Yielding before a batch, so that more requests share it | Reads 15,306 to 15,397; writes 2,624 to 2,719 | | No: a patch in commit `8fcfbec` |
| Raw `preadv2` with `RWF_NOWAIT` | Uniform reads 9,413 to 9,280; 64 nodes 3,137 to 3,296 | | No: the same patch |

I expected ordered keys alone to turn compactions into moves. They did little, because a large table also holds log entries or
tombstones, and so overlaps everything. Over 40 s of writes, the amplification including the log was 6.0 with random seeds, 3.7
with ordered seeds and 1 MiB tables, and 3.2 to 3.5 with 512 KiB. The last two cost the same CPU time. The size of the base level
differed between those runs.

Go's profiler does not show sysmon. `perf` put it at 9% of a write. I also expected the digest of a page to matter, but all digests
were 2% of a read, and 1.4% of a uniform read once the pages fitted the cache.

With an 8 MiB cache and 8 nodes, the storage changes and the slack added 0.5 and 0.9 MiB to the mean node in two pairs of runs.
Two later runs of each change alone showed no difference beyond their noise of 1 MiB. It was not measured at 256 nodes.

### What remains

A write's profile is flat: compactions 11%, flushes 7%, the log 11%, datagram system calls 12%, TCP 8%, the protocol on the
event loop 23%, and background garbage collection 5%. Of a uniform read, 30% is the Pebble get and 19% TCP. A 1 MiB put, at
0.8 times etcd in one run, is now the worst gap. It was not profiled.

### 64 nodes again

At saturation all 8 shards are hot, but a relay replicated at most 4, and forwarded the other reads one key at a time. Datagram
system calls were 24% of the profile, the scheduler 9%, TCP 10% and Pebble gets 8%. Choosing a slot's member by node ID made no
measurable difference: I tried that before I saw that reads went through relays.

The target is met at 128,000 reads/s (127 µs) and missed at 63,000 (185 µs, against etcd's 155). An estimate for the lower rate: a
node has 123 reads a second for each shard, so a batch of 15 ms has about 2, and a read costs 0.5 round trips for its batch.
Cache misses and barriers add about 0.35. No node is busy, so most datagrams wake a process, and such a round trip costs about
140 µs. With a TCP exchange that is 140 µs before any other work. A batch of 30 ms gave 5,857 and 6,548, against 6,066, so it stayed at 15.

Without the own relay, all three runs with 4,096 reads in progress on the quiet machine ended at the generator's limit of 20,000
open files, and with it none of six. On a starved machine it still happened at 2,048. The Go client limits its connections
to each node, but not their total.

## The profile of a 1 MiB put

One pair of runs gave 17 puts a CPU-second against etcd's 24, at 112 MiB resident against 2,788. Writes of table files were 26% of the
profile, the rest of the flushes 17%, compactions 12% and garbage collection 14%. Each value fills a table of its own, after it was written to
the log. Nothing was changed.

## How etcd was built and started

Build etcd 3.7 in a directory outside this repository:

```sh
mkdir etcd-build && cd etcd-build && go mod init etcd
cat > main.go <<'END'
package main

import (
	"os"

	"go.etcd.io/etcd/server/v3/etcdmain"
)

func main() { etcdmain.Main(os.Args) }
END
go get go.etcd.io/etcd/server/v3/etcdmain@v3.7.5 && CGO_ENABLED=0 go build -o etcd .
```

Start three members, with their data on the same disk as shiftkv's:

```sh
pids=
for i in 0 1 2; do
  ./etcd --name m$i --data-dir data-$i --log-level error --quota-backend-bytes 8589934592 \
    --listen-client-urls http://127.0.0.1:2700$i --advertise-client-urls http://127.0.0.1:2700$i \
    --listen-peer-urls http://127.0.0.1:2701$i --initial-advertise-peer-urls http://127.0.0.1:2701$i \
    --initial-cluster m0=http://127.0.0.1:27010,m1=http://127.0.0.1:27011,m2=http://127.0.0.1:27012 &
  pids=$pids${pids:+,}$!
done
shiftkv-lab bench --etcd-endpoints 127.0.0.1:27000,127.0.0.1:27001,127.0.0.1:27002 --etcd-pids $pids
```
