# A flood of HTTP/2 streams exceeded `memory_limit`

**Found by** a flood of watches on real processes.

**Symptom.** 2,000 connections each opened 32 watches, and repeated each refused one. A node with a limit of 256 MiB reached 278 to 332 MiB.
A worse input was found during the fix: 500 connections whose streams declare 1,000 trailers took a node of 128 MiB to between 253 and 666 MiB.

**Cause.** The HTTP/2 server allocates a request and a goroutine for each stream before any admission: 15 KB, or about 220 KB with 2,000 declared trailers. A stream needs 12 bytes of input.
It also queues some streams, and answers others itself, so no handler sees those. The guard looked at each read of the socket, and thousands of reads passed it before their streams existed.

**Fix.** `http2Input` sits between TLS and the server, and each header block, and every 32nd other frame, waits for a turn. One round of turns can take at most a sixteenth of the limit, and starts only when the streams of the last one have run.
If the process is then above Go's limit, the round waits for a collection, and for the eviction of the connections with a backlog. The first stream of each input has a queue of its own.

| Option | Result |
|---|---|
| Charge each stream to a budget, and release it in the handler | Not built. Streams that never reach the handler would leak their charge, and 170 malformed ones a second would then stop all HTTP/2. |
| One queue for all frames | Under a flood from 4,500 addresses, a reader's median was 320 ms, against 60 ms with two. |
| Evict only through the guard | It takes idle readers first: 117 of 541 reads failed under that flood, against 18 of 685 once a waiting burst counts as a backlog. |
| The HTTP/2 server inside net/http | It takes only a `*tls.Conn`, or costs 8 KiB more for each connection. So the listener uses its origin, x/net/http2. |

**Measurement.** One node of 256 MiB with TLS shared three cores with the flood. 25 other addresses each read five times a second over HTTP/2. Each figure is one run of 10 s, and those with * preceded the second queue.

| Flood | Peak MiB before | After | Failed reads before | After |
|---|---|---|---|---|
| 32 watches on each of 2,000 connections of one address | 219 | 219 | 47 of 843 | 0 of 984 |
| The same from 4,500 addresses | 304 | 226, and 255 with 32 threads | 68 of 424 | 18 of 685 |
| 2,000 addresses that reset 100 streams a second | 307 | 210* | 137 of 375 | 16 of 891* |
| 2,000 addresses that declare 2,000 trailers | 297 | 221* | 8 of 977 | 0 of 1,099* |
| 3,000 addresses that read in a closed loop | 211 | 210 | 337 of 629 | 0 of 700 |

The last flood got 59,000 answers before, and 202,000 after.

**Cost.** The program grew by 0.5 MB. 64 readers in a closed loop got 193,000 to 290,000 answers before and 233,000 to 280,000 after, in three runs each.
A flood that no longer exhausts the memory keeps its connections, so it goes on using the processors: a reader's median under the first flood rose from 1 to 15 ms, and its 99th percentile fell from 1.4 to 0.5 s.
While a node is above its limit, new HTTP/2 requests wait, in steps of a collection and 100 ms. A request that declares over 100 trailers is reset.

A later comparison overloaded a node of 128 MiB with 2,500 connections that read in a closed loop, beside 25 other readers, in two alternating runs of 10 s each:

| Streams on each connection | Failed reads of the others before | After | Answers to the overload before | After |
|---|---|---|---|---|
| 8 | 34% and 23% | 13% and 8% | 76,000 and 49,000 | 83,000 and 62,000 |
| 1 | 58% and 43% | 52% and 57% | 51,000 and 53,000 | 26,000 and 27,000 |

The second overload thus gets half the answers. The waits in `reclaimMemory` are the likely cause, which was not confirmed.

**Tests.** `TestHTTP2StreamsBeforeTheirAdmissionFitInTheMemoryLimit` measures a real process. Also `TestHTTP2StreamWaitsForItsTurnUntilItsConnectionIsEvicted`.
