# Pacing barriers and appends

The [read path](read-path.md) and [the count of datagrams](datagrams.md) have the present pacing of barriers.

## The problem

The first run of 256 nodes on a 32-core virtual machine did not keep its schedule. The load generator fell behind, ran out
of file descriptors, and never recovered. The nodes used 17 cores for 110,000 datagrams a second, 150 µs each. `perf`
put the largest share in the kernel's wake-up path. The disk was the other limit: 256 processes that only append and sync
reach 12,000 to 15,000 syncs a second on it, and 310 writes a second need 310 × (16 copies + 27 logs) = 13,300.

So the levers are the number of barriers, each 14 round trips, and the number of append batches, each 27 syncs.

## Options

Single runs of the insider scenario with 20,000 keys, on a machine that was shared with other jobs.

| Barrier interval | Append interval | Barriers/s | Peer requests/s | Datagrams/s, in and out | Kept the schedule |
|---|---|---|---|---|---|
| 13 ms | none | 1,200 | 58,000 to 63,000 | 205,000 to 240,000 | no |
| 24 ms | 48 ms | 845 | 44,000 to 46,000 | 179,000 to 194,000 | yes |

The second run also gave the nodes a lower priority than the load generator, so its last column is not the pacing's
alone. `journal/ablations.md` has each kind of pacing alone, from the simulator.

## Choice

Both intervals grow with the number of members that a round costs, so a group of 3 has practically none. An idle group
starts at once. The price is latency in large busy groups: the median read takes 16 to 30 ms, and a write about 50 ms.

## Second round: 3 barriers a slot

At 256 nodes barriers were still 40,000 of 115,000 datagrams a second. A slot of 100 ms had 5.8 of them, because its first reader
found an idle member and got a barrier alone, and its last readers needed one more.

| Change | Effect |
|---|---|
| An interval of 36 ms, and a member whose barriers average 3 readers lets the first one wait too | 930 to 990 barriers a second at half the load before, and 650 to 750 at the full load after. In the simulator, with even shards: 520. |
| The interval grows to twice the round trip's queue delay, up to 150 ms | In overload, 1,600 to 2,000 barriers a second before, and 520 to 650 after |
| Appends every 90 ms instead of 48 | 5,500 Raft messages a second each way before, and 4,500 after |
| A member that has received a wake notice sends none for 300 ms | Up to 17,000 notices a second in a collapse before. Not measured alone. |

The median read of the insider scenario takes 23 ms, against 20 to 21 in the first version.

## Hedges that share barriers

An attacker who moves its blocked set every 100 ms nearly doubled the peer requests. In the simulator, at 256 nodes and 9,400
reads/s of absent keys, against 1.88 requests a read without an attack:

| Variant | Peer requests a read | Barriers/s |
|---|---|---|
| Before | 4.84 | 1,898 |
| Any request from a peer ends a suspicion that rests on one loss | 4.48 | 1,709 |
| Two losses are needed to pass over a slot's member | 3.88 | 1,438 |
| A slot's member is never passed over | 3.79 | 1,395 |
| A hedge goes to the member of the slot in which it is sent | 3.29 | 1,169 |
| **Chosen:** that, and two losses for first attempts | 2.98 | 1,007 |

Wrong guess: I blamed wrong suspicions. Most of the cost was hedges to the next member of the *old* slot, each of which paid
for a barrier alone.

Not tried: choosing the member by key instead of by time slot. It would raise the members' cache hit rate, and undo the
sharing of barriers.

Choosing the slot 36 ms ahead was worse, at 3.15. On real processes the chosen code costs 3.6 to 4.0 requests a read under that
attack, which is still 1.56 to 1.76 times normal: the normal cost fell too. A third of the reads also get a client's hedge.

A later round removed barriers with one reader. The same simulation:

| Variant | Peer requests a read | Barriers/s |
|---|---|---|
| Before | 2.95 | 990 |
| Hedges also need two losses to pass over a member | 2.75 | 903 |
| The third round sends one attempt, not two | 2.43 | 761 |
| **Chosen:** both | 2.30 | 700 |

On real processes that gave 1.47 and 1.51 times normal. Two barriers a slot for a member that has had to hedge (commit `13db879`) gave 1.47
in one short run, with a p99.9 of 346 ms against about 300, and was removed. Clients still hedge 30% of the reads, because their delay equals the
coordinator's. A longer one was not tried: it would add directly to the tail at an attack's onset.

## Advice that an attack triggered

`flooded-leader.yaml` cost 1.60 to 1.65 times the normal peer requests, and `probing.yaml` about 1.5. Wrong guess: hedges to a second member.
Counting requests by kind showed that 1,500 *first* attempts a second left their slot's member. The hottest shard runs just below the thresholds
for a wider slot and for relays. Hedges pushed it over both, and each piece of advice lasts for 30 slots. Single shortened runs, each on top of the last:

| Change | A5 of `flooded-leader` | Of `probing` |
|---|---|---|
| Before | 1.60 | |
| Relay advice follows the share of hot replies; an impaired node skips hedges, and starts a barrier every 150 ms | 1.48 | 1.56 |
| Hedges do not count toward the slot width, whose threshold rises from 1,500 to 2,500 | 1.29 | 1.41, with a p99.9 of 545 ms |
| The 150 ms removed: probing makes a tenth of the nodes judge themselves impaired | 1.30 | 1.28, with 277 ms |

In the simulator, the relay change alone took a shard at 1.1 times the threshold from 87% relayed reads to under a third.

The skipped hedges were removed too. After a 1.5 s outage of the whole network they raised the misses from 302–581 to 1,389–1,608
([check 5](independent-check-5.md)), and refusing those reads instead gave 1,218–1,295. One run of `hot-shard.yaml` with them, at `c64b84a`, missed
19,944 reads while other tests saturated four cores. Shortened runs with 4 or 7 cores taken did not reproduce that, so the cause is not established.

In alternate full runs on three seeds, A5 of `flooded-leader` was 1.61, 1.59 and 1.65 at `57138cc`, and 1.36, 1.40 and 1.41 at `e401393`. With the
skipped hedges it had been 1.31 to 1.33. For `probing` it was 1.51, 1.08 and 1.49, against 1.28, 1.31 and 1.33.

The run with 1.08 failed A1, A3, A4 and A7, with 113,352 misses. Reads with a 2 s deadline returned after up to 10 s, and the attacker lost 11 s of
observations, which suggests a pause of the generator or of the whole machine. Its records were not kept, so that is not established either.

## What the insider scenario still costs

A read costs 1,106 µs, 65% of the first version's, against a target of a third. It needs 8.4 datagrams, a TCP exchange and about one
sync. At the saturated cost of each (11, 20 and about 50 µs), the roofline is about 160 µs, so the scenario is at 7 times that.

The gap is wake-ups. A node receives 300 datagrams a second, so almost none shares one. In a profile of 256 nodes at the normal rates,
75% of their time was in the kernel. The largest symbol, with 18%, is the unlock at which a wake-up's interrupt is charged. `sendmmsg`
took 15%, which overlaps with it, `fdatasync` 7% and `epoll_wait` 6%. Barriers are now about a quarter of the datagrams, so even
without them the target would be missed.
