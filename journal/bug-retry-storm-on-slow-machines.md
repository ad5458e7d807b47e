# A block on slow machines starts a storm of refusals and retries

**Fixed at the design's load; open after a stall. Found by** a run of 4,096 real nodes at `9634a063`, on machines that were 70% busy and lost 14% of their time to their hosts.

Reads had a median of 85 ms and a p99 of 450 ms. After a tenth of the nodes were blocked, the median rose to 450 ms, and for 40 s up to 10% of the warm reads missed 2 s,
against at most 3% of the cold ones. A generator's new connections rose from 330 to 1,850 a second. Later, the kill of 21 nodes started a storm that lasted for minutes.

## Fixed: a declined hedge delayed the retry

A congested node declines an early hedge. A client with an empty retry budget then had one free attempt, at the end of the first round 1 s after its last one.
It counted the declined hedge as that last attempt. With a hedge delay of over 200 ms, which only a slow cluster has, the retry thus started at 1.6 s, too late for an answer that takes 500 ms.
It also went to an untried node, which could be blocked too. A cold client has a full budget, and so was not affected.

A declined hedge no longer counts, so the retry starts at 1.2 s. It goes to the node that declined, which is reachable and has an open connection.
A read whose hedges an earlier decline has suspended knows no such node. With an empty budget, it still misses if its second node is blocked or refuses too.

**This does not end the storm.** These are the mean misses of about 18,500 reads in the hedging model, over 8 seeds.

| Case | Before | After |
|---|---|---|
| `busy-network` | 2,338 | 2,444 |
| `slow-reads` | 6,950 | 7,241 |
| `flood` of [the older test](bug-overload-collapse.md) | 6,756 | 6,616 |
| `phones` of that test | 1,507 | 1,056 |

Every difference is smaller than the spread of the seeds.

## The first model

The model got machines that pause, deeper packet queues, and pools of 2 idle connections for each node, as the harness has at that size. It shows two storms.
In both, the nodes' read limit refuses about 0.8 attempts for each read. The retries empty the clients' budgets, and reports of an overloaded cluster make the clients withhold reads.
Few of the missed reads had a blocked first node and nothing else, which was the first guess.

- **`busy-network`.** Refusals, new connections and the nodes' own hedges fill the packet rate that the first attempts leave.
- **`slow-reads`.** The first attempts need only 30% of the packet rate, but a read takes about 350 ms. The limit admits what a node answers in 208 ms, so it refuses reads although that does not make the others faster.

The table has the misses 15 s after the block, as the range of 4 or 5 seeds. These experiments had the first attempts of `busy-network` at 58% of the packet rate.
Unlike the test, they also modeled the higher target latency of a confirmed overload, except in the last row.

| Change | `busy-network` | `slow-reads` |
|---|---|---|
| None | 1,723 to 2,767 | 2,025 to 3,057 |
| An ideal client that never duplicates an attempt at a reachable node | 7 to 3,094 | Not run |
| In a congestion, clients start one attempt a round, and pace their retries after refusals (two similar variants) | 5 to 3,507 | 1,654 to 3,178 |
| Pools of 8 idle connections | 1,008 to 1,376 | Not run |
| Nodes add no packets in a congestion, instead of the assumed 25% | 0 | Not run |
| The read limit's target is 408 ms | 1,467 to 6,076 | 618 to 1,420 |
| It is 608 ms | Not run | 2 to 6 |
| No read limit | 17,941, in one seed after 20 s | Not run |

The paced retries made 363 reads of `refusing-45` miss, because a flood's refusals look like a congestion. The target of 608 ms raised the misses of `flood` and `phones` to 63 and 49%.
Neither was kept. A fix needs nodes that send no more packets while all peers are slow, and a read limit that applies only while it lowers the latency.

## Fixed in the nodes and the clients

The simulator reproduced the storm with the real code. [retry-storm.md](retry-storm.md) has the causes in the nodes, and [clients-in-a-congestion.md](clients-in-a-congestion.md) those in the clients.
The next run of 4,096 real nodes [had no storm](full-scale.md#119ea528-no-storm-and-invalid).

## Fixed: the triggers on a network that is half full

Such a cluster still collapsed, in the simulator and in [some runs](release-runs.md#the-failure-of-insider-slow-links) of `insider-slow-links.yaml`. Its own bursts started that:
[relocations, offloads, states and pages](bulk-window.md), and [a leader's appends](write-fan-out.md). [Barriers](barrier-budget.md) and [the clients' duplicates](bug-clients-fill-shared-link.md) cost less too, but most of the clients' rule [was removed later](bug-slow-period-misses-blocked-reads.md). [The runs](busy-links.md) have the result.

## Open

Once many reads pass 800 ms for another reason, the clients' retries and their new connections alone fill the queues. A refusal saves little there: with its connection it costs 10 packets, and an answer about 17.
Stalls of the whole machine of 260 and 530 ms started storms of 10 and 20 s, before the changes of the barriers and the clients. In the simulator, the step from fast hosts to slow ones misses up to 1,300 reads on some seeds.

The read limit adds to that. It is 3 plus the answers of its target latency, which falls to 300 ms with the refusals. Where a read takes longer at any load, the limit falls to its minimum, although no refusal makes a read faster.
Every more lenient limit [made an overload of the processors worse](overload-report.md#variants).

**Tests.** `TestBlockOnSlowMachinesCausesNoRetryStorm` passes with `slow-reads`, and `busy-network` is an expected failure. The fix of the declined hedge has
`TestBlockedReadWithoutRetryBudgetIsAnsweredByTheNodeThatDeclinedItsHedge`, and a trace that both clients run.
