# Reads miss their latency targets at the onset of a block

**Open. Found by** `insider.yaml` on 256 nodes. The targets are a median of 10 ms, and a warm p99.9 of 120 ms in the worst 5 s. [The median is 11 ms, and the p99.9 about 220 ms.](where-the-time-goes.md#256-nodes-after-the-changes-for-busy-links) No promise is broken.

**The median** is mostly the wait for the next barrier, which [only more packets shorten](barrier-budget.md#the-limit).

**The tail.** These are the mean waits, in ms, of the reads that took 128 to 256 ms at their coordinator, in three runs:

| Code | Share of the reads | Silent member | Silent relay | Barrier | Transit | Fetches |
|---|---|---|---|---|---|---|
| Before the budget for barriers | 0.58% | 97 | 38 | 15 | 11 | 4 |
| The same | 0.16% | 33 | 98 | 13 | 4 | 1 |
| With it | 1.07% | 34 | 17 | 38 | 48 | 18 |

In some runs of either version, the round trips rise during the attack, as in the last row. That was not traced. Otherwise a read has met two or three silent nodes in a row.
A client's hedge does not help, because every coordinator chooses the same member or relay. And at the onset, a client may meet two blocked coordinators, and [starts its third attempt after 200 ms](hedge-storms.md#the-price).

| Not built | Why |
|---|---|
| Members name silent members in their replies | A member's slots are 2.7 s apart, so it confirms a silence after about 5 s, which is after the worst window. It says nothing about relays. |
| Nodes gossip the silent peers | It would help in a lasting attack on 4,096 nodes, where a node asks each peer about once a minute. It also takes seconds. An attacker who moves the block would make the coordinators disagree on each slot's member, which multiplies the barriers. It is the next design to try, for relays and holders only. |
| Earlier hedges | They [collapse a busy cluster](hedge-storms.md). |

**Test.** `go test ./internal/sim -run MeetTheLatencyTargets -cost.nodes 256` is an expected failure.
