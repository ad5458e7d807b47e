# The first seconds of an overload

## Problem

A9 had no valid run, and invalid ones gave 8 to 46%. At fixed rates, twice the capacity had a goodput near zero for 3 to 5 s, and above the capacity afterwards. At ten times it often stayed near zero.

## Where the time goes

64 nodes on 2 cores, before the changes. The bursts had 8,000 and 40,000 reads a second. `perf` sampled both cores, which were never idle. Each column is 2 s of one run.

| Share of the processor time | Twice, onset | Twice, from the fifth second | Ten times, onset |
|---|---|---|---|
| Accepting and closing connections | 27% | 9% | 23% |
| HTTP requests and responses, over half of it in the kernel | 28% | 19% | 30% |
| Peer messages and the event loop | 21% | 47% | 25% |
| Go's runtime: collections, scheduling and `sysmon` | 17% | 16% | 17% |
| Storage and the rest | 7% | 9% | 5% |

| Twice the capacity, each second | First 3 s | From the fifth second |
|---|---|---|
| Requests | 16,200 | 10,500 |
| Refused or declined | 13,500 | 2,600 |
| Admitted, and answered in time | 660 | 6,300 |
| Admitted, but late, failed or a duplicate | 2,100 | 1,700 |

A refusal takes about 30 µs, and a connection about 90 more. So **a refused read costs more than an answered one:** its client repeats it at once at three other nodes, mostly on new connections.
That work keeps every process runnable, so each hop of an admitted read waits for the kernel's scheduler. The read limit cannot shorten that wait, and falls to its minimum.

It ends when the clients get `Shiftkv-Overload: cluster`. The median node reached its limit 0.3 s after the onset, refused most reads at 0.5 to 0.7 s, and had the survey's confirmation at 1.2 to 1.8 s.
Its first surveys failed, because a quarter of its peers were not yet overloaded, and the interval doubled each time.

## Design

- **A peer answers a survey as soon as it is overloaded itself,** within 1 s, and otherwise not at all. One survey replaces three, and the wire format is unchanged.
- **Under the read limit, an admitted read earns one new connection,** beside 32 a second and a burst of 256. Without a permit, the listener refuses its accept queue once, and shortens its backlog to 8.
  The kernel then drops the other SYNs. That is the only refusal that costs the process nothing, so it needs no restraint of the clients.

Neither acts on a node that has not reached its read limit. A flood thus closes only the flooded node to new connections, which clients treat like a block.

## Each change

The runs in this section have fixed rates, three clusters at once on one otherwise idle machine, and no first rotation. They are not runs of A9: the capacity was not measured, and differed by up to half between machines.
Each figure is one run's mean goodput in the third and fourth second of a burst, which is the gate's worst window.

| 64 nodes on 2 cores, at 8,000 reads a second | Goodput | Confirmed after |
|---|---|---|
| Before | 100; 3,599 | 1.8; 1.2 s |
| **The survey waits** | 688; 2,334 | 1.2; 1.3 s |
| And early hedges are declined instead of refused | 3,813 | 0.9 s |
| And a node needs a quarter of the refusals, and a queue delay of 40 ms instead of 100 | 4,682 | 0.7 s |
| A bound: no survey, and every overloaded node reports | 4,646 | |

The survey's own gain is within that noise. It is clearer in the simulator, below.

| 32 nodes on 1 core | At 4,000 reads a second | At 20,000, with a tenth blocked |
|---|---|---|
| Before | 2,691; 3,642 | 69; 85 |
| The fourth row above | 2,303; 3,769 | 4; 153 |
| And new connections without a slot get a constant 503 from the accept queue | 1,215; 3,144 | 102; 363 |
| Instead, 50 connections a second and a backlog of 8 or less | 1,315; 1,752 | 734; 1,079 |

So only shedding connections helps at ten times, and a tight limit costs goodput at twice. These runs of the permits were on a slower machine, without the three rejected rules of the first table. The first run of each lost much time to its host.

| Permits | At 4,000 | At 20,000 |
|---|---|---|
| **A burst of 256** | 176; 1,688; 2,157 | 90; 75; 136 |
| The same, with a queue delay of 40 ms | 242; 1,899; 2,952 | 4; 136; 121 |
| That, with a burst of 128 | 328; 1,181; 2,635 | 12; 43; 223 |
| That, and a read earns 2 permits, and a refusal costs half of one | 889; 1,026; 1,682 | 205; 266; 349 |

A9 is a promise, and the goodput at ten times only a target, so the larger burst was chosen.

In the simulator, 64 nodes had 1,700 packets a second each, at which pauses of 14% tip them (`-run MeasureSlowHosts`). These are the misses in the first 10 s, on three seeds:

| Variant | Misses |
|---|---|
| Before | 13,987; 10,221; 12,141 |
| The survey waits | 9,557; 7,607; 8,226 |
| And permits, with a burst of 64 | 9,654; 7,438; 7,286 |

At 2,000 packets a second, no variant that was kept missed over 3 reads.

## What failed

- **A queue before the read limit,** newest first, for 500 or 800 ms. It delays the clients' retries, but their hedges open the same connections. On real nodes it was no better than refusing, and in the simulator it had up to a quarter fewer misses. It would have been the fourth queue of a read.
- **Reporting an overload earlier** gains most on real nodes, and reports slow clusters that answer in time. With a quarter of the refusals, the simulator missed 407 and 158 reads on two of three seeds at 2,000 packets a second.
  A queue delay of 40 ms fails `TestSlowClusterWithinTheTargetLatencyAnswersMostReads`.
- **Declining the early hedges of a full node** gained in some real runs, and nothing in the simulator. At a flooded node it would postpone the next attempt to 800 ms.
- **A minimum read limit of 12** instead of 3. With a handshake for each read the limit then never applied, and goodput fell to under a quarter.
- **A read limit that needs no congestion,** and **barrier intervals of at most 100 ms,** gained nothing.
- **A constant target of 700 ms** was better at ten times in some runs and worse in others. [A flood needs the falling one.](retry-storm.md#the-read-limit)
- **A permit for each refused TLS handshake** bounds that work too, but lowered the goodput at twice the capacity by up to a third, in single runs.

## Result

`overload.yaml` ran with the old and the new nodes alternately, on seeds 1 to 3 and an idle machine with 32 cores. The old runs ended after 10 s at twice the capacity. **All six are valid,** and none had a safety violation or a miss in the surge.

    taskset -c 0-29 shiftkv-lab run scenarios/overload.yaml --seed 1

| Nodes | Capacity | A9 | Ten times: worst 2 s; mean of 10 s | Delivered | A7 |
|---|---|---|---|---|---|
| Old | 5,327 | **14%** | | | |
| New | 5,325 | **43%** | 3%; 22% | 4.3 times | 7 s |
| Old | 3,728 | 85% | | | |
| New | 3,733 | 125% | 12%; 46% | 6.8 times | 4 s |
| Old | 7,364 | **19%** | | | |
| New | 3,766 | 88% | 30%; 56% | 7.2 times | 4 s |

On a busy machine, two runs of the new nodes were invalid, with lags of 621 and 766 ms. They had capacities of 4,988 and 5,231, 85 and 18% for A9, and 19% at ten times. One of the old nodes had 2,681, 46% and 1%.
`overload-handshakes.yaml` passed in its one run there, which was valid: a capacity of 917, 130% for A9, 127% at ten times, and 9 s for A7.
`insider` and `insider-slow-machines` on 64 nodes, and `flood-handshakes` on 32, missed no read in one valid run each.

Two changes concern the measurement. The last core of these machines handles the disk's interrupts, which took 14% of two cores, so `taskset` excludes it.
And the generator fell behind once its heap grew, from the fifth second at ten times, so it now reserves resident memory for that burst. Its gain alone was not measured, and the second invalid run had it.

## What stands in the way

**A9 is still missed when the measured capacity is high, and so is a quarter of the capacity at ten times.** The search stops where hedges first tip the cluster, which varied by a factor of two.
The attempts at the onset grow with it, and the processors do not. From the fifth to the tenth second, the failed valid run too had at least 87% of the capacity.

- The report needs 1.2 s, and an earlier one is false for a slow cluster. Until then a read makes up to 4 attempts, and the nodes need about 3 s to work those off.
- A refusal with its connection costs about 120 µs, where the gate's ideal assumes a bare refusal of under 10. A connection that bypassed Go's poller would save about 40% of its 90 µs, by the profile. That was not built.
- Refusals on open connections have no bound like the permits, so goodput still depends on the clients' throttle.
- At ten times, 20,000 descriptors prevent up to 305,000 attempts of one generator. That burst needs several.

The two tests of a network that is over half full are still expected failures. In `busy-network`, the pauses alone cause the collapse, before any node is blocked, and a third of the packets are dropped.
