# The read barrier against ReadIndex and leases

## The problem

The barrier is our own protocol, with its own safety argument. Raft's library has ReadIndex, and a lease needs no round at
all. The barrier is worth its code only if it is measurably better.

## Options

| Option | Who serves a read | How it learns the commit index |
|---|---|---|
| Barrier | The member of the time slot | Asks a majority and some spares, once for a paced batch |
| ReadIndex from the member | The member of the time slot | Asks the leader, which sends a heartbeat to all, once for a paced batch |
| ReadIndex at the leader | The leader | A heartbeat to all, once for a paced batch |
| Lease, asked by the member | The member of the time slot | Asks the leader, which answers at once, once for a paced batch |
| Lease at the leader | The leader | Knows it, with no pacing |

The alternatives get their best case. Coordinators know the leader at no cost. A read that waits starts an election as a
stalled barrier does. The lease is never renewed and no successor waits for it to expire, so it is unsafe, and only bounds
what a real lease could gain. Any lease also makes safety depend on clocks.

## Results

**These are simulated, not timed.** `journal/ablations.md` has the method: 256 nodes, Zipf 0.99, the mean of three seeds
with the worst in parentheses, and one attempt for each read. The code and the result of every run are in `experiments/` at commit dd557cc, as patches to 294c35f. A later commit removes them.

Without an attack:

| Option | Peer requests a read | Load ratio | Busiest node, requests/s | p50, ms | p99.9, ms | Longest, ms | Misses |
|---|---|---|---|---|---|---|---|
| Barrier | 3.15 (3.20) | 2.3 (2.4) | 492 (521) | 14.9 | 27 (27) | 45 (48) | 0 |
| ReadIndex from the member | 4.29 (4.32) | 2.3 (2.4) | 568 (604) | 15.7 | 28 (28) | 34 (44) | 0 |
| ReadIndex at the leader | 3.07 (3.08) | 6.9 (7.0) | 1,432 (1,473) | 13.4 | 26 (26) | 40 (48) | 0 |
| Lease, asked by the member | 1.61 (1.62) | 2.6 (2.8) | 416 (442) | 14.7 | 27 (28) | 44 (48) | 0 |
| Lease at the leader | 1.09 (1.11) | 10.1 (10.5) | 1,384 (1,424) | 1.0 | 4 (5) | 12 (16) | 0 |

With 10% blocked, the hottest shard's leader among them, and 2% crashed. On average two to three of the 16 leaders are lost:

| Option | Peer requests a read | Load ratio | Busiest node, requests/s | p50, ms | p99.9, ms | Longest, ms | Misses |
|---|---|---|---|---|---|---|---|
| Barrier | 3.17 (3.20) | 2.2 (2.4) | 525 (586) | 15.7 | 146 (151) | 193 (248) | 0 |
| ReadIndex from the member | 4.25 (4.31) | 2.3 (2.4) | 634 (661) | 16.7 | 478 (606) | miss | 29, 20, 26 |
| ReadIndex at the leader | 2.95 (2.99) | 6.4 (6.7) | 1,482 (1,533) | 13.6 | 376 (410) | miss | 0, 9, 1 |
| Lease, asked by the member | 1.66 (1.69) | 2.5 (2.9) | 453 (524) | 15.6 | 333 (347) | miss | 1, 5, 6 |
| Lease at the leader | 1.14 (1.19) | 8.7 (9.3) | 1,342 (1,437) | 1.0 | 316 (368) | 462 (601) | 0 |

No read was stale in any run, which says nothing about the lease: no run paused a leader that clients could still reach.

## Choice

The barrier. It is the only option whose p99.9 stays under 250 ms when a leader is lost, because all others wait for an
election. ReadIndex from the member is worse in every column under attack, and costs 36% more requests without one: the
leader asks all 26 members, and a barrier 16. Both options that serve at the leader break the load ratio's gate of 4.

Safety without clocks costs about 1.5 requests a read against a lease with the same routing, and 2.1 requests and 14 ms at
the median against a lease at the leader. That is the larger part of a read's peer requests.

## Wrong guesses

- A lease needs no batching, so the first version asked the leader for each read. That only moved the load to the leader:
  a ratio of 6.9 on one seed, against 2.6 with pacing.
- The library's `ReadOnlyLeaseBased` ignores `ForgetLeader`, on which our fast elections depend. It would have measured
  that conflict and not the lease, so the experiment has its own.
