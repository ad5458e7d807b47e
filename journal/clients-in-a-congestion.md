# Clients in a congestion

## Problem

In [the storm at 4,096 nodes](full-scale.md), a generator's new connections rose from 330 to 2,000 a second, and warm readers missed six times as often as cold ones, all by timeout.
The report could not say why. It now [counts attempts, dials and the client's rules over time](../docs/lab.md#tables-over-time).

## The harness hid the cost of a move

Apps shared a pool with 2 idle connections for each node. So an app that left its node usually found a connection at the next, and one that stayed sometimes lost its own.
Now every dial of an app opens a real connection, and as many stay open as the apps hold, up to 12,288. Only beyond that do they share them. That is stricter:
in the simulator, the onset of a storm opens 4 to 6 connections for each read, against about 2 with shared pools, although the client and the nodes had changed in between.

`network.links` gives groups of real nodes one packet queue. With 64 nodes and the old pool, links that were 35% full missed no read, at a median of 71 ms. With the new pool and at about 45%,
the first rotation started a storm that lasted. It had the signature of the full-size run: 5 dials for each read at the onset, and then warm readers that missed more than cold ones.

## Why history hurt

| Cause | Since then |
|---|---|
| A declined hedge suspended all early hedges for 5 s. The round at 800 ms then made up for them with three retries at once, which no node may decline. | The next calls hedge at 400 ms. A round at most doubles the attempts that were not declined. |
| The hedge delay is at most 400 ms, so every slower read was hedged. | No early hedge starts while the last two answers average more. |
| An answer after the hedge delay counted against its node although it won. Clients left working nodes for new ones, a tenth of which were blocked. | A winner becomes the first node, and a node that responds late stays a spare. |
| An attempt was cancelled after 2 s, with its connection. | It has 4 s in Go. |
| A client without retries kept four nodes that all refused. | It leaves a node that keeps refusing, unless that reports an overload of the cluster. |
| After two timeouts, the throttle may start a read at 1.6 s, too late for an answer that takes over 400 ms. That timeout prolongs the throttle. | **Open.** See below. |

Besides, a call that sees a queue makes one attempt a round: after a TCP handshake of 250 ms, or a decline that slow and one more sign. That needs no history, so it also covers new readers.
They are 5% of the reads, and made a third of the dials in the storm.

## The model

`tunnel-recovery` in the hedging model has 1,750 apps with their own connections behind one link with a queue of 300 ms. The link loses 80% of its rate for 5 s.
These are the misses 5, 10 and 15 s after that, with one seed and a link that is 30% full. The rows were measured as the design changed, so each names what it is compared with.

| Variant | Misses |
|---|---|
| Before | 96; 88; 76% |
| Doubling rounds, late responses, winners' losses, 4 s, and three slow handshakes | 76; 55; 59% |
| And the winner goes first | 76; 42; 40% |
| And slow answers suspend the hedges | 63; 20; 0% |
| A variant of that row | 65; 18; 0% |
| The variant without keeping the nodes that respond late | 92; 58; 4% |
| Without the sign of slow handshakes | 70; 49; 26% |
| Without cancelling a winner's loss | 68; 28; 1% |
| Without the limit of doubling | 69; 27; 0% |
| **Chosen:** timeouts do not count as slow answers, and one slow handshake suffices | 76; 24; 0% |

No variant kept the first 5 s from missing over 90%, with 8 to 10 dials for each read. A link that is 40% full did not recover in 15 s with any variant that I ran there.

## The simulator

128 real nodes on pausing hosts get three times their reads for 5 s. These are the misses of about 23,000 reads from 10 and from 15 s after that, with one seed for each packet rate.

| Client | 1,800 packets a second | 1,900 |
|---|---|---|
| The first five rows of causes fixed | 8,036; 8,299 | 52; 0 |
| And every node that refuses or declines stays a spare | 7,826; 8,711 | 58; 0 |
| And one slow handshake or decline narrows the rounds | 741; 3 | 3; 0 |
| A bound: always one attempt a round, and one immediate retry | 139; 0 | 0; 0 |

The chosen client needs one more sign after a slow decline than the third row, because a flooded node's retransmission looks the same. At 1,600, even the last row tips without a surge, and does not recover.

## Real processes

`insider-slow-links.yaml`, shortened to an attack of 25 s, ran with the old and the new policy on the same nodes, three times each and alternately, with four clusters at once on 32 cores.
The new policy lacked the rules of the next section. 18 of the 21 complete runs were invalid by their lag, and the host took more time from the old policy's runs.

| Packets a second for each node: its link; the clients' | Misses before | After |
|---|---|---|
| 1,700; 450 | 85,557; 110,252; one run did not end | 58,473; two did not complete their first rotation |
| 1,900; 450 | 45,720; 59,900; 110,911 | 14,875; 46,812; 47,808 |
| 2,400; 600, and three times the reads for 3 s | 33,547; 40,998; 48,387 | 29,925; 32,281; 33,143 |
| 4,000; 500, and the same surge | 36,749; 60,233; 62,899 | 43,670; 44,854; 48,136 |

**Every run collapsed.** The new policy misses less in the median, and recovers from the surge at 2,400 within 25 s. When only the clients' link is full, it still missed about 40% after 30 s in all three runs, and the old one recovered once.

## 4,096 real nodes

The next run at the full size, at `119ea528` with 50 million keys and a block, had the first five fixes, the new pool and changes of the nodes. It had no storm, at a steal of 6.2%, so the clients' share of that gain is unknown.
29 generators kept their schedule. They missed 184 of 21.5 million reads, nearly all of them errors for 11 keys from before the cutoff. Nine did not, each in steps in which its host took about a quarter of its time or more.

The client made those stalls worse: a generator's dials rose from 2,000 to 25,000 or more in 5 s, and over half were racers. So it no longer races a connection to a node that already has one, or had one that expired, or after a late timer.
A read of an unreachable key made 16 attempts, and now makes 9, because a node's error after its whole timeout narrows the last round. **No run has measured these three rules alone.**
One racer instead of three for a client with history made `step-1s` miss on 3 of 6 seeds, and two racers on 1 of 8.

## Why generators lag

A second run, at `89f5c53d` with a flood, gave each generator eight cores, of which it used one. 10 of 38 lagged all the same. These are all generators' steps of 5 s under load, by the share that the host took:

| Steal | Steps | With over 20 reads that started 50 ms late |
|---|---|---|
| Under 10% | 841 | 1 |
| 10 to 30% | 580 | 3 |
| 30 to 50% | 199 | 30 |
| Over 50% | 52 | 31 |

So the host causes the lag, and neither garbage collection nor the generator's own work, which every step has. The measurement before the run agrees: with bare threads and no network,
43 of 254 machines woke over 50 ms late at p99.9. It predicts little, since only 3 of the 10 late generators were among them. The counters do not tell a pause of the whole machine from one of single processors.

Nothing in the harness was changed for that. Moving a late generator's reads to another, or leaving out its late steps, would change the rule. A valid run needs generators with dedicated cores.

The client and the pool still turn a long stall into misses. In the steps with over 20,000 dials, a read made 1.4 of them: 27% to a new node, 26% by the shared pool, 22% as racers, and 17% because the app's connection was busy.
The pool's part is the harness's own. Dials in progress count toward its budget, so it closes idle connections just when they are needed. Three generators also ran out of descriptors, so a larger budget needs a higher limit than 20,000.

## Ten times the capacity: no gain

64 nodes on 2 cores got ten times their capacity of 3,900 to 4,700 reads a second for 10 s, with a tenth blocked. Both policies ran on the nodes of `a0c4978e`, alternately. Valid runs are bold.

| | Before | After |
|---|---|---|
| Reads answered in the worst second | 0; 41; **10** | 8; **86**; 31 |
| A7 | 7; 5; **4** s | 4; **4**; 4 s |
| Generator lag | 4,892; 117; **24** ms | 120; **6**; 150 ms |

The target of a quarter of the capacity is missed by far, and no run delivered the burst, because 135,000 to 187,000 attempts had no descriptor.
After the onset the clients withhold most reads, and send 0.25 to 0.4 attempts for each. Most dials then come from new readers, which no history can slow down.

## What failed

- **Permits for late answers,** so that a withheld read ends the throttle. `slow-link-recovery` then collapsed on 2 to 6 of 6 seeds. A probe at 1.2 s instead of 1.6 s was in a variant that collapsed on 3 of 3.
  Shortening the wait by the client's own latency changed nothing in the tunnel. So a throttled reader can still do worse than a new one: that is how a shared link drains.
- **Timeouts as slow answers.** They drain the tunnel faster, and `slow-link-recovery` collapsed on 4 of 8 seeds.
- **Racing only a call's first connection** saved a dial for each read at the onset, and `step-1s` missed 4 reads.
- **No effect of a decline on later calls** raised the misses of a flood at 65% from 37 to 41%.
- **Rounds of 2 and 4 attempts** instead of 4 and 8 gained little, and a read would reach only 10 nodes.
- **Wrong guess: that the clients alone sustain the storm.** With the nodes of the full-size run, six variants of the client all collapsed at the same packet rate of the simulator.

`refusing-45` passes by its seed: 8 of 12 seeds missed up to 30 of 40,000 reads before, and 4 of 12 up to 7 after the fifth fix. It has 45% of the nodes refusing, which no promise covers.

The model's nodes still have a read limit of 208 ms. With the coordinator's 700 ms, `slow-reads` misses 2 reads instead of 19%, but its queues drop at 100 ms, so the limit never acts:
a flood at 65% misses 69% instead of 35%, and phones 47% instead of 1%. With the target that falls with the refused share, they miss 65 and 38%. Whether real nodes behind such short queues do that is not known.
