# The speed targets

Each target is a ratio to `c3d337a`, unless it has a unit. The limits are what the hardware, 32-core AMD EPYC virtual machines, needs for the same messages, or what bounds the design.
The floors of CPU time come from bare programs on one core: 8 µs for an HTTP response, 32 over HTTP/2, 130 if the server was idle, 2 for a datagram without a wake-up, and 110 for a sync.

| Target | Result | Limit | Profile, and what stands in the way | Attempts |
|---|---|---|---|---|
| 3 nodes: 2.5 times the reads a CPU-second | **Missed:** 1.62, or 44 µs a read. It was 1.9 on 8 cores. | 10 µs on one core. TCP and epoll take 16 on 32. | [Flat](large-machines.md#profiles). The same code takes 27 to 36 µs on 4 cores, probably with fewer cache misses. | [The request's path](request-overhead.md#each-change-alone); [the client's lock, pacing, processors, epoll and the collector](large-machines.md#each-change-alone) |
| The same: 4 times etcd | **Missed:** 3.5 | 15 times, at 10 µs | The same | The same |
| 64 nodes: 2 times the reads a CPU-second | **Missed:** 1.15, or 126 µs | 13 µs | [The kernel has 42%](large-machines.md#profiles). A node sees a 64th of the reads, so many miss its cache. | The same. [Two more](request-overhead.md#what-remains) could not close the gap, and were not built. |
| One node: 3 times the reads/s | Met: 3.8, or 108,000 on 6 cores | 600,000, at 10 µs | [The event loop](large-machines.md#what-remains) takes 10 µs a read on 32 cores. | [Processors](request-overhead.md#processors) |
| The same under TLS: 2 times | **Missed:** 1.9, or 105,000 | The same | [The generator probably set that rate](request-overhead.md#results). The CPU time fell by 2.3 times. | The same |
| Handshakes use every core, and open connections keep their latency | **In part:** 10,300 a second on 5.1 of 6 cores, with a median of 0.7 ms for others. More cores were not measured. | 13,400 on 6 cores, at 450 µs | The key exchange and the signature | [Two sizes of a round](request-overhead.md#handshakes) |
| `insider`: 0.6 times the CPU time a read | **Missed:** 0.85, or 765 µs. It was 0.95 in the pair without steal. | [160 µs](pacing.md#what-the-insider-scenario-still-costs) at the costs of a saturated node | Wake-ups with cold caches: UDP 18%, the scheduler and epoll 11%, allocation 9%, disk reads 8%. [Without any barrier](datagrams.md#the-remaining-limits) a read would only just meet it. | [Fewer datagrams](datagrams.md#each-change-alone); [cheaper wake-ups](wakeups.md#options) |
| The same: 11 packets a read | **Missed:** 12.7 | 7: the read, its reply and the copies of writes | Of 6.8 datagrams in one run, 2.4 are the read, 2.2 fetches and 0.65 barriers. Choosing members by key would fill their caches, and end the sharing of barriers. | [Barriers](datagrams.md#each-change-alone); [sessions, deletions and five rejected options](packet-budget.md#not-adopted) |
| The same: a warm p99.9 of 120 ms in the worst 5 s | **Missed:** 228 ms | 91 ms in the model, with the fastest hedges | A client whose first two nodes are blocked waits for its third attempt. [Earlier attempts](hedge-storms.md#the-price) collapse a cluster that is half busy. | [The clients' schedules](hedge-storms.md); [four rules of the nodes](datagrams.md#hedges), which gained nothing |
| The same: a cold p99.9 of 300 ms | Met: 202 ms | 171 ms in the model | | [Racing connections](connection-race.md) |
| The same: a median write of 60 ms | Met: 56 ms | About 5 ms, for six hops and a sync | The rest is the wait for a batch, which saves syncs. | [Smaller batches](write-cost.md#a-write-in-a-large-group) |
| The same: A3 no worse than 2.5 | **Missed, narrowly:** 2.58, where `c3d337a` had 2.53 in the same comparison. It had been 3.1. | 1 | [Members of two groups](load-ratio.md#the-trace) | [Fewer slots for them](load-ratio.md#options) |
| The same: no read misses | Met. [Other scenarios](../docs/performance.md#present-misses) have misses. | | | |
| 3 nodes: 1.5 times the writes a CPU-second | **Missed, and worse:** [0.84](large-machines.md#results), or 345 µs. It was 1.26 with 2 processors, before the change feed. | 35 µs, without table files | [Flat](large-machines.md#profiles): the protocol 28%, memory management 21%, storage 17%. A value log outside Pebble would save at most 11%. | [Six changes](write-cost.md#three-nodes-at-saturation) |
| Reads over HTTP/2 gain too | **Missed:** 1.3, or 80 µs against 23 for HTTP/1.1 | 32 µs with net/http | [Our handler has 17%](large-machines.md#what-remains). Only an HTTP/2 server of our own would be much cheaper. | [One packet for a response](request-overhead.md#each-change-alone) |
| Absent keys and batches gain too | Met: [1.9 and 2.5](request-overhead.md#results), on 6 cores | As in the first row | | |
| Find the 20% that `c3d337a` had added | **Not found** | | Runs of `c3d337a` alone [differ by more](datagrams.md#the-remaining-limits). | Not bisected |
| Faster imports and restores | Met: [0.58 and 0.56 times the duration](../docs/performance.md), or 32 MB/s | Not computed | [What remains](bulk-speed.md#what-remains) | [Changes](bulk-speed.md#changes) |
| Cheaper writes of keys of 1 KB | **In part:** 1.2 times, in one pair of runs | As for other writes | | [The flush budget](write-cost.md#three-nodes-at-saturation) |
| A cheaper listing of 10 keys of 128 shards | **Missed:** still 83 ms of CPU time | About 10 ms, for 128 barriers of some 35 datagrams without wake-ups (calculated) | [Datagrams and wake-ups are 55%](bulk-speed.md#what-remains). Any shard may have the next key, and a current answer needs a barrier in each. | None: only a stale listing or an ordered index would be cheaper. |

The figures of saturated clusters are [of `df54b5ed`](large-machines.md#results), those of one node [of `1a6dddc9`](request-overhead.md#results), and those of `insider` at 256 nodes [of `431c79ed`](release-runs.md#against-earlier-versions).
The price of the fewer packets is [the median read](load-ratio.md#the-median-read), which rose from 6.4 to 17.3 ms.
