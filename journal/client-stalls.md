# Outages and the onset of an overload

## Problems

- After an outage, the [throttle](client-throttle.md) let a read make one or two attempts. In the model, at a round trip of 150 ms, 16% of the reads of the next 5 s missed.
- At ten times the capacity, the throttle began after 2 to 4 s. In the first 3 s, 32 real nodes on one core got 44,000 first attempts, 15,000 hedges and 55,000 retries, and can refuse about 12,000 a second.

## Design

- **Only timeouts with contact throttle:** a new connection, a response or a late timer. Attempts in an outage reach no queue.
- **A stall detector** counts the overdue calls in progress. From three for each node in use, the first keeps its schedule and the others share a probe every 400 ms. Any answer or error releases all.
- Withheld reads prolong a throttling that timeouts have caused.
- Three late refusals end a call's wide rounds. Its gain alone was not measured.

| Model | Without | With |
|---|---|---|
| Contact: misses of 10,000 reads after an outage, small apps; busy ones; browsers | 1,635; 2,744; 1,735 | 0; 0; 7 |
| A stalled read keeps its first hedge: misses in 6 seeds of `outage`; `outage-busy`; `step-1s` | 2; 7; 2 | 0; 0; 0 |
| Prolonging: mean misses of `slow-link-recovery` in 10 seeds | 2,746 | 0 |

Two rules became unnecessary: the error reserve, and the count of consecutive timeouts.

## What failed

- Throttling an outage too, with probes every 400 ms and a full release at the first answer, collapsed `slow-link-recovery`.
- Refilling the limiters after an outage gained nothing in Go.
- Counting a refused call as overdue let one faulty node delay other reads.
- Ending the wide rounds at the first report of an overloaded cluster raised the misses of a flood at 65% load beyond their limit of 40%.
- Shorter rounds for cold readers, or an empty limiter after a timeout, did not save the slow link.

**Limits.** One link that 3,500 Go apps share recovers at 45% utilization and not at 55%, as before: a probe needs a handshake, and the probes alone fill it. [Browsers](bug-browsers-fill-shared-link.md) do not recover at 45%.

## Real nodes

`overload` and `overload-handshakes` ran at the same time, on 17 and 15 cores, of which 64 nodes had 2. The bursts were 8 s at twice the capacity and 10 s at ten times. The versions alternated, and each list has seeds 1 to 3.
"After" has every client change, except that it [raced connections in an overload](connection-race.md#real-nodes), and ended the wide rounds at a report instead of halving the retries. Its nodes also declined hedges later.

| | Keep-alive, before | After | Handshakes, before | After |
|---|---|---|---|---|
| Generator lag, limit 50 ms | 3,891, 473, 171 | 304, **43**, 318 | 393, 89, 102 | 635, 278, 161 |
| Capacity | 5,521, 5,578, 3,967 | 5,431, 2,588, 4,347 | 963, 1,090, 1,061 | 1,027, 770, 910 |
| A9 | 67, 112, 96% | 87, 176, 117% | 83, 80, 81% | 75, 112, 87% |
| Mean goodput at ten times, over the capacity | 6, 39, 82% | 10, 76, 25% | 45, 75, 72% | 47, 41, 47% |
| A7 after it | 6, 4, 4 s | 8, 4, 4 s | 7, 9, 8 s | 5, **over 15**, 5 s |

**One run of twelve is valid,** probably because its measured capacity was low. It passed A9 and A7, and its worst 2 s at ten times had 21% of the capacity. After the twofold burst, misses ended within 2 s in every run.

**The target at ten times is missed, and the stall detector shows no gain there.** In one pair of runs on 32 nodes, an earlier form without the first hedge cut the attempts of the first 3 s from 115,000 to about 57,000,
but goodput still stayed near zero for 4 s. What remains:

- New clients are 5% of the reads, which is half of the capacity. They have no history, and make up to 16 connections each while saturated nodes are silent. That alone can keep the nodes silent.
- The generator reaches its limit of 20,000 descriptors within a second, and its lag comes from that onset. A valid run needs several generators.
- The harness's check that a burst was delivered counts attempts. A client that withholds reads makes it inconclusive, even in a valid run.
