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
3. **The queues then sustain themselves.** Five links stay full. Barriers nearly triple, and the requests of the rotation are repeated, over 1,100 `ViewRequest`s a second.

## The cause

No coordinator refuses a write in time. Its window admits at least 12 writes for each shard, and a node has about 7 new ones a second for all shards together.

**Test.** `TestExcessWritesOnBusyLinksCauseNoReadMiss` adds ten times the design's writes, and blocks a tenth of the nodes for 5 s. About 2,900 reads miss in 15 s.
