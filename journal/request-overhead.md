# A read's own overhead

## Problem

At saturation on 3 nodes, a read at `6a75525` cost about 70 µs of CPU time, and the TCP exchange was a fifth of that. The rest was flat: a goroutine and a
batch of the event loop for each request, fasthttp's server, two messages from the node to itself, a `Race`, three searches of the index and 51 allocations.
The targets, against `c3d337a`, were 2.5 times the reads a CPU-second on 3 nodes and 4 times etcd's, 2 times on 64 nodes, and 3 times one node's reads/s, or 2 times under TLS.
[Results](#results) says which were met.

## Method

A minimal closed-loop generator kept 512 reads of 1 KB in progress, with Zipf 0.99 over 10,000 keys, and checked each value. Three nodes with two processors each
shared 6 reserved cores of a busy 32-core AMD EPYC virtual machine, whose speed varied by a third. So the variants of one row ran alternately, for 2 s each, and
**only figures within one row compare**. The virtual machine has no hardware counters, so cache misses are an inference from the profile, in which the first
access to each object takes the time.

| Floor, in one series | CPU µs a read |
|---|---|
| `c3d337a` | 59.7; 50.4 |
| A bare fasthttp server, with a goroutine for each connection | 14.3; 13.6 |
| A bare epoll loop that parses nothing | 9.5; 9.0 |
| A prototype with its own parser and a direct read, on a goroutine for each connection | 30.5; 30.3 |
| The same on one reading and one writing goroutine, without TLS, fairness or the input age | 19.4; 19.2 |

## Each change alone

| Change | Before, µs | After, µs | Kept |
|---|---|---|---|
| fasthttp's parser without its server; deadlines only for a transfer in pieces; constant responses for 404 and 503; no `TCP_INFO` within 20 ms of the last response | 72.4; 69.4 | 61.0; 57.3 | Yes |
| One reading of the clock for each task | 61.0; 57.3 | 55.5; 52.4 | Yes |
| No goroutine for a connection, and one task for up to 32 reads | 58.3; 66.7 | 43.2; 43.8 | Yes |
| A member's own read without a message or a `Race`, and cached answers. These figures are shares of `c3d337a`, from two series. | 0.61; 0.56 | 0.46; 0.44 | Yes |
| HTTP/2: one packet for a response instead of three | 166 | 147 | Yes |
| One buffer for the JSON of a batch of 16 keys | 259; 280; 242 | 220; 213; 173 | Yes |
| Free lists for the read, its trace and its callbacks. Medians of five. | 34.1 | 33.9 | No |
| `GOGC=400` | 34.5; 31.5 | 30.4; 30.0 | No: up to 2.5 times the heap, and no gain with 128 reads in progress |
| Barriers of a small group 1.5 ms apart instead of 0.2 | 34.5; 31.5 | 32.2; 31.2 | No. At 3,000 reads/s a node it saves a quarter, but the median goes from 0.5 to 1.3 ms. |

Wrong guesses: I expected a goroutine for each connection to be nearly free, since a bare server with one is within 5 µs of the floor. But such a goroutine also ran
the event loop on its own cold stack, with a batch and its hooks for one read. And I expected free lists to save the 6% that allocation and collection have in
the profile. A reused object was last written on another core, which probably costs as much.

## Design

**One parser and one handler, with two drivers.** A `polledStream` runs a complete GET or HEAD of keys on a worker, and never blocks: it waits for input in a
poller, for its turn in the pacer, and for its result in the handler. Any other request, a partial header or a full socket moves the connection to a goroutine for that one request.
Both drivers call the same functions for parsing, admission, routing and encoding. crypto/tls resumes a record after a temporary error, so TLS needs no third path.
The order of admission is unchanged: the shedder's slot, the input age, the pacer's turn by address, and the pool's slot.

- Handing a connection to a goroutine whenever the pacer has a queue would have been simpler, but would make a read dearer just under overload. So the pacer takes callbacks.
- A fixed poller for each pair of processors, as in the prototype, would divide a light load into tiny batches. A worker is instead added for each 32 connections that wait.
- The refusal without parsing, from [shared-processors.md](shared-processors.md), is gone with its own parser. See [below](#refusals).

**The first round of a race needs no race.** `rpc.LocalRound` has one timer. If that fires, a `Race` continues with round 1, so hedges, the repeat budget and the breaker work as before.
Dropping the prefetch for such reads failed `TestPrefetchedValueIsCheckedAfterTheBarrier`, because a member need not hold the copy. It now runs unless an answer is cached.

**An answer is cached with its source**, the immutable page or value that determines it, and is compared with the state after each barrier. It lives in the cache of objects,
so `memory_limit` bounds it. Only members of small groups use it. In a large cluster, the values behind popular answers would age out of the cache, and be fetched again after each flush.
Absent keys are not cached, so a flood of them evicts nothing.

## Processors

| `GOMAXPROCS` | 2 | 4 | 6 | 8 | 32 |
|---|---|---|---|---|---|
| Reads/s of one node, on 6 cores. `c3d337a` had 37,000 with 2. | 84,000 | 137,000 | 162,000 | | |
| Its CPU µs a read | 22.6 | 22.5 | 20.3 | | |
| CPU µs a read at 37 reads/s a node | 912 | | | 889 | 997 |
| The same at 1,570 reads/s | 260 | | | 285 | 294 |
| CPU µs a write, with 64 in progress | 384 | | | 436 | 419 |

These are single runs. Further processors cost up to 13% below saturation, so a node now takes them all, and nodes with one IP address divide them.
I did not build a count that follows the load.

## Handshakes

A flood repeated one ClientHello against one node on 6 cores, while 4 open connections read every 5 ms.

| Handshakes admitted in a round | Handshakes/s | Busy cores | Open connections: median, ms | p99, ms |
|---|---|---|---|---|
| 6, with 64 flooding connections | 11,041; 10,378 | 5.1; 5.0 | 1.3; 1.1 | 11.2; 8.7 |
| **2**, with 64 | 10,268; 10,379 | 5.1; 5.1 | 0.6; 0.7 | 9.3; 8.0 |
| 6, with 2,000 that repeat a refusal at once | 11,803; 12,120 | 5.3; 5.2 | 1.0; 0.9 | 138; 16.4 |
| **2**, with 2,000 | 9,326; 10,724 | 5.2; 5.3 | 0.8; 0.6 | 12.6; 9.6 |

The smaller round halves the latency of open connections, and costs a sixth of the handshakes in the worst flood. There is also one accepting goroutine for each 8 processors, which was not timed alone.

## Refusals

`go test ./internal/server/httpapi -run '^$' -bench Refusal -benchtime 1x`, with a backend that answers at once:

| Server µs | `6a75525` | Now |
|---|---|---|
| An answer, without the protocol | 33.3; 33.2 | 15.4; 16.6 |
| A refusal | 17.3; 17.6 | 15.0; 16.0 |

A refusal is now the TCP exchange and little else, also for HEAD and batches, and an HTTP/2 refusal skips the pacer too. It is an eighth of a read on 64 saturated nodes, and a fortieth of one at the normal rate.
It cannot be cheaper while each request gets a response. Delaying repeated refusals on a connection would limit a flood, but readers behind a proxy share connections, and they would open more.

## The normal rate

Three clusters of 32 nodes ran side by side, at 37 reads/s a node.

| | CPU µs a read |
|---|---|
| `6a75525` | 993; 966; 993 |
| Without fasthttp's server, and with one clock reading | 953; 912; 962 |
| Also without a goroutine for each connection | 933; 917; 952 |

**The gain is only 5%.** In alternate runs of 64 nodes it was within the noise. HTTP fell from 10 to 8% of the profile, and 3 of those are the kernel's send. Peers' datagrams take 43%, the runtime's waits in epoll 28%,
and timers that start barriers 10%. Reading the runtime's memory metrics every 10 ms was another 1.5%, and that interval now grows between rare collections.

## Results

`1a6dddc9` alternated with `c3d337a` on 8 reserved cores of the busy machine, which the generator shared. No run was on an idle machine.
The first three rows are from `shiftkv-lab bench` with the command of [docs/performance.md](../docs/performance.md#three-nodes-at-saturation), and every history was linearizable.
The others are from the minimal generator, whose nodes had 6 of the cores.

| | `c3d337a` | Now | Ratio of medians | Target |
|---|---|---|---|---|
| 3 nodes: reads a CPU-second | 15,779; 15,231; 12,871 | 28,393; 28,782; 22,919 | 1.9 | 2.5, **missed** |
| The same against etcd 3.7.5 | etcd: 9,622; 10,608; 8,799 | | 3.0 | 4, **missed** |
| 64 nodes: reads a CPU-second, with `--concurrency 4096 --warm-up 20s`. One pair of runs. | 2,964 | 3,703 | 1.25 | 2, **missed** |
| 3 nodes: CPU µs a read | 78.8; 72.7; 72.4 | 33.3; 32.9; 29.6 | 2.2 | |
| The same for absent keys | 64.7; 55.8; 53.2 | 28.5; 28.7; 31.7 | 1.9 | |
| The same for a batch of 16 keys | 519; 467; 449 | 189; 168; 199 | 2.5 | |
| The same over HTTP/2 | 180; 176; 182 | 132; 139; 142 | 1.3 | |
| One node's reads/s, with 2 processors before and 6 now | 28,713; 31,664; 28,363 | 108,462; 110,687; 102,822 | 3.8 | 3, met |
| The same under TLS, with 6 processors for both | 54,707; 51,831; 56,356 | 84,389; 104,624; 107,414 | 1.9 | 2, **missed** |
| Its CPU µs a read | 69.7; 75.2; 68.5 | 38.3; 30.6; 30.5 | 2.3 | |

Under TLS the three nodes used only 3.2 of their 6 cores, so the generator probably set that limit. Handshakes filled 5.2 of 6 cores, and were not measured on more.

## What remains

**Three nodes.** The kernel has 48% of the profile, of which the TCP send is 29, and on loopback that includes the receiver's work. The protocol has about 20%, the runtime's scheduler 6%, and allocation
and collection 6%. No function of the program exceeds 2.1%. Run alternately, the prototype needed 24 to 29 µs and this version 27 to 35. The difference is fasthttp's parser, the general handler,
fairness and a timer for each read. With `shiftkv-lab bench`, the Go client takes more processor time than the servers, and 30,000 keys still miss the cache after the warm-up.
Each socket is also in the runtime's epoll instance, which costs an estimated 3%. Avoiding that needs a `net.Conn` of our own, with deadlines.

**64 nodes.** Before the direct read, a read cost 130 µs on 6 cores. Sending and receiving datagrams took 14%, Pebble and its goroutines 12%, the scheduler 8%, the relay's batches 11% and the clients' TCP 16%.
Each node sees only a 64th of the reads, so many miss its cache and cost a round trip to a holder. On 8 cores it had seen about 6,000 by the end of the warm-up, so 32 cores may give another ratio. A coordinator that is its own relay still sends itself a message
for each read, which is about 5%. Neither that nor an answer cache for relays was built, because together they could not close the gap.

**HTTP/2.** About 85% of its cost is in net/http and below it: three goroutines for a request, HPACK and their hand-offs. Only a server of our own on `http2.Framer` would reach the cost of HTTP/1.1.
That means owning flow control and the defences against stream floods, so it was not built.

**Writes** get the cheaper parser and response, but a PUT still takes a goroutine. In one pair of runs it cost 195 µs before and 197 after.
