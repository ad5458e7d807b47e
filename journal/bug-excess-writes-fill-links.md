# Excess writes fill the links, and reads miss

Writes may be delayed or refused, but reads may not. [The measurements of the write path](write-fan-out.md) ran the scenario of `retry_storm_on_busy_links.py` with six times the design's writes.
Its 32 nodes share 8 links. Three of three runs ended because no rotation finished within 70 s. So did a fourth, with a build that logged each message.

## The trace

Each row is the mean of 5 s of that run, in datagrams a second of the whole cluster. The clients start 234 writes a second. A link's queue holds 1,920 packets.

| From second | Longest queue | Appends | Writes to relays and leaders | Their refusals | Their results | Barriers and replies | Read replies |
|---|---|---|---|---|---|---|---|
| 22 | 430 | 3,266 | 883 | Under 230 | 410 | 1,719 | 1,343 |
| 31 | 1,920 | 656 | 2,321 | 1,270 | 272 | 2,976 | 476 |
| 50 | 1,920 | 611 | 2,161 | 1,031 | 282 | 4,765 | Under 243 |

1. **Admitted writes fill the links.** Appends, and the puts that later move their values out of the log, are 40% of the datagrams. The leader's limit acts only once its queue is long.
2. **The leader's refusal saves nothing.** Appends fall by 2,600 datagrams, and attempts and refusals rise by about as many. Each attempt has carried its value to a relay and to the leader before it is refused.
   The client repeats it, so a write costs 10 such requests instead of 4. Half of them cross one of the leaders' links.
3. **The queues then sustain themselves.** Four links stay full, and barriers nearly triple.
4. **Resolutions pass no admission.** A client resolves each write that times out, which costs a `ViewRequest`, its barrier and a commit. From second 50 on, there are over 1,100 such requests a second.
   They were 0.90 datagrams for each read of the attack with the first limit below, and 0.24 with the second, which covers resolutions.

No coordinator refuses a write in time. Its window admits at least 12 writes for each shard, and a node has about 7 new ones a second for all shards together.

## A limit at the coordinator, which was not enough

The commit "Limit the rate of writes at their coordinator" gives each node a limit of writes a second, for all shards. It halves every 500 ms while the node's mean queue delay exceeds a threshold, down to a minimum, and otherwise doubles in 2 s.
The next commit removes it. Each real figure is one run of seed 1, and the simulator's are the missed reads of seeds 1 to 3 of the test. Other changes landed between the rows.

| Threshold, minimum | Real run, six times the writes | Simulator |
|---|---|---|
| No limit | No rotation within 70 s | 2,906; 4,436; 5,996 |
| 20 ms, 1.5 a second | Rotates. 49,310 of 67,773 reads miss, invalid. | |
| 30 ms, 2.5 a second, also for resolutions | Rotates. 34,300 of 60,395 miss. | 1,572; 0; 4,209 |
| 10 ms, 1.25 a second, also for resolutions | Rotates. 14,313 of 48,338 miss. | 0; not run; 819 |

- **It helps, but reads still miss.** With six times the writes, `TestMeasureSlowHosts` missed no read on two seeds with a limit of 20 or 30 ms, against 3,542 and 5,750. The real runs did not confirm that.
- **The mean delay rises too late.** One link had a queue of over 900 packets while three had under 160. A coordinator's mean covers all of them, and discounts the jitter of their pauses.
- **A lower threshold delays the design's load.** At 10 ms, 87% of the normal phase's writes were saved within that phase, against 98 to 99% without a limit.
- **It changes the overload of processors.** In `TestWritesRecoverWithinTenSecondsAfterAnOverload`, 48 to 53% of the writes succeeded during the overload, instead of 37 to 45%, and 95 to 96% afterwards, instead of over 99%.
  On seeds 2 and 3, that fails the test's precondition of under 50%.

A limit without a state, which applied only while the delay exceeded the threshold, gained nothing: 2,786 and 5,764 misses against 3,542 in `TestMeasureSlowHosts`, with 15 and 30 ms.

## What remains

- With the lowest threshold, a full link carried up to 4,600 packets a second that were no datagrams of nodes. The share of refused writers in those was not measured.
  A refusal of a write lets its client try other nodes, so the clients may need a throttle like that of reads.
- The signal should come from the fullest link that a write crosses, which is usually its leader's.
- Resolutions need the same admission as writes.

**Test.** `TestExcessWritesOnBusyLinksCauseNoReadMiss` adds ten times the design's writes, and blocks a tenth of the nodes for 5 s. Its writers do not resolve. Five times the writes missed no read on seed 1.

## A full uplink

Writes do not [yield to a queue between zones](bug-full-uplink-fails-reads.md).
