# Moving a shard's state

## The problem

A state was one message and one disk record. At 4,096 nodes that caused the peaks of maintenance traffic and of memory. Above
64 MiB the message was dropped without a log line, and so was any pre-copy that took over 10 s, so the shard stopped rotating.

## Pieces

The receiver requests pieces of 48 KiB from a copy-on-write clone that the source pins, and compares the digest at the end. Raft's
snapshot message only names such a clone. A follower must not substitute a later state: a stale leader would count it as a match.
A disk gets 768 KiB at a time, and the header last.

| Option | Result, simulated |
|---|---|
| Always four pieces in flight | On links of 250 KB/s, a state of 3.3 MB did not rotate in 60 s, and writes failed |
| One in flight and a pause once a piece queues, and abandoned pre-copies end | Adopted. It rotates, and no write fails |
| Count election turns from the end of the install | Not adopted: no change. With 330,000 results and syncs of 20 to 80 ms, a write waits up to 740 ms either way |

## Size

Digests, seeds, holders and write IDs are random, so compression has a floor. Encoding each item against the previous one lowers
rotation in `shiftkv plan` from 212 to 149 KB/s a node for 256 shards, and to 121 for 128. Moving the page table and old results to
the p-store was not built. It would save about half of the rest (calculated), for a further hop in a cold read and in a write's retry,
and for more objects whose loss stops a key range. **The goal of 100 KB/s is still missed.**

## Simulating the full scale

The simulator charges 40 µs for a batch, 10 for an event and 8 for a datagram sent or received. Real processes took 50 to 65 µs to
receive a datagram, and 140 with one call to a peer. The model gives 630 to 740 µs a read at 256 nodes, without HTTP and Pebble, where
real ones took about 1,000. `TestScale` gives each node a quarter of a core and 100 Mbit/s. Only 4 of 128 states had their full
size, because all would need over 100 GB. Phases lasted 2.5 s, epochs 12 s, and a read had one attempt.

| 4,096 nodes | Failed reads, of 370,000 | p99.9 | Peer requests/s, mean and maximum | Most sent by a node |
|---|---|---|---|---|
| Cold start | 0 | 307 ms | 151; 2,155 | 6.3 MB/s |
| Blocked | 1 | 543 ms | 166; 1,674 | 7.0 MB/s |
| Flooded | 0 | 346 ms | 210; 1,386 | 10.6 MB/s |

- In a second run, the busiest node after the cold start got 885 of its 1,253 requests/s as a holder of pages. Pages with the same
  start shared their roots. The test's equal keys exaggerated that, but every shard's first page has the same start. Pages are now
  named by their first key. With that and distinct keys, the busiest of 2,048 nodes got 556 requests/s, against a mean of 166.
  At 4,096 only the cold start was repeated: 1,608 against 155, nearly all of them reads.
- Nodes that start together verified every shard again at the same moment, with half a million requests (calculated). That is now spread.
- Nothing like 1.2 GiB appeared, but the simulator has no stream queues. Those could hold 1 GiB outbound and 512 MiB inbound, which
  matches a node that queued snapshots and long replies for flooded peers. They now hold 192 and 96 MiB. The cause is unconfirmed.
