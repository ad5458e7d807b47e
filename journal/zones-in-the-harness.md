# Real delays between the harness's processes

**Problem.** Only the simulator had distances. The test kernel has no netem, and `client_round_trip` delays only writes on the generator's own connections.

| Option | Verdict |
|---|---|
| A delay inside the node's transport | Not built. It adds a test hook to production code, and misses TCP's handshake and windows. |
| A TUN device or a proxy | Not built. Every payload would be copied twice. |
| A netfilter queue for each pair of zones (chosen) | The kernel keeps the packets, and sends only their IDs. A queue has one delay, so one batch verdict a millisecond releases all that are due. |

The zone is four bits of a loopback address, so the same rules delay and isolate nodes and clients.

**Measured** at 48 nodes on a shared machine: 824,000 packets, none dropped, a mean excess delay of 0.3 ms and a greatest of 17 ms. The generator and the delays together used 1.5 of 32 cores.
The delay's own share of that was not separated, and 256 nodes were not measured.

The first runs showed a write with a latency of 123 s. Merging the records had dropped the write timeout, so a write that was resolved after the load counted until then.
