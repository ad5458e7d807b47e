# Real delays between the harness's processes

**Problem.** Only the simulator had distances. The test kernel has no netem, and `client_round_trip` delays only writes on the generator's own connections.

| Option | Verdict |
|---|---|
| A delay inside the node's transport | Not built. It adds a test hook to production code, and misses TCP's handshake and windows. |
| A TUN device or a proxy | Not built. Every payload would be copied twice. |
| A netfilter queue for each pair of zones (chosen) | The kernel keeps the packets, and sends only their IDs. A queue has one delay, so one batch verdict a millisecond releases all that are due. |

The zone is four bits of a loopback address, so the same rules delay and isolate nodes and clients.

**Measured** at 48 nodes on a shared machine: 824,000 packets, none dropped, a mean excess delay of 0.3 ms and a greatest of 17 ms. The generator and the delays together used 1.5 of 32 cores.
At 256 nodes the delays took 0.6 of 32 cores, in a profile of 8 s. Their mean excess was 0.9 to 1.8 ms on a shared machine, and the greatest 134 ms. So they are cheap, but [they were not always punctual](#the-delays-need-their-own-process).

The first runs showed a write with a latency of 123 s. Merging the records had dropped the write timeout, so a write that was resolved after the load counted until then.

## The descriptors of an isolated zone

**Problem.** `zone-loss.yaml` missed reads only at 256 nodes. The first guess was a burst of rotations, because the nodes' slow reads peaked after each return. But the misses began 1 s after each *loss*,
lasted until the return, and were 71% cold reads. Their attempts had failed after 0 ms, without a packet.

All zones' clients share one process, with 20,000 descriptors. An isolated zone's 3,100 reads a second each wait 2 s, on several dials of 3 s, so they took every free descriptor.
The report's tables hid that: 98% of their misses were the isolated readers' own, which count toward no gate. The tables now leave those out.

| Option | Missed reads elsewhere at 256 nodes, one run each |
|---|---|
| Before | 5,206 of 844,105 |
| A generator process for each zone | Not built. The preload, the sweep and the history would all span processes. |
| A third of the descriptors for each zone | 190 of 843,944, in an invalid run. They all fell in the 2 s after the first loss, when the two other zones needed more than their thirds. It also throttled the returning zone's clients. |
| **A dial across the cut waits without a socket, and only an isolated zone has a limit** | [The final runs](zone-loss.md#256-real-nodes) |

Such a dial checks once a second whether the zone has returned, as the kernel repeats a SYN. That alone leaves the backlog at the return unchanged.

With the limit lifted at the return, that backlog took every descriptor again. So a zone now keeps it for the 10 s in which its clients count toward no gate.
That makes the return milder than real clients would: the backlog has at most 5,120 connections, and most of that zone's cold reads fail meanwhile without a packet.

## The delays need their own process

The delays first ran on goroutines of the generator. When retries filled its run queues, the packets between the nodes waited too, which slowed the reads and caused more retries. That probably prolonged one overload to 13 s.

| One run each of `zone-loss` at 256 nodes | Mean excess delay | Greatest | Missed reads |
|---|---|---|---|
| In the generator | 18 ms | 900 ms | 43,128 |
| In a child process, and with the longer limit above | 0.26 ms | 100 ms | 0 |

The first run also had 15% of steal during its overload, and these causes were not measured apart. Two earlier runs without an overload had means of 0.9 and 1.8 ms.
