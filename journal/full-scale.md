# The full-scale runs

**`781296d6` [missed no protected read with TLS, full write buffers and a power loss](#the-full-size-at-781296d6-no-miss-and-invalid), but that run is invalid.** `4c344824` [passed in a valid run](#the-full-size-at-4c344824-passed) without those three.
All earlier runs on 4,096 nodes failed or were invalid, and this file has them in order.
[first-release-figures.md](first-release-figures.md#scale) has the figures of the second attempt.

## First attempt: collapse before the attack

148 virtual machines of 8 cores, with 28 nodes each, behind a userspace overlay network. The load started at 150,000 reads/s with no
connection open, the overlay's tunnel process reached 99% of a core, and goodput collapsed. `journal/overload.md` has the cause.

## Sizing the second

The overlay costs as much CPU as the nodes do, and has one thread on each machine, so more and smaller machines are better.

| Rehearsal, 16 nodes a machine | Cores in use, of | Result |
|---|---|---|
| 256 nodes | 2.3 of 3 | At the limit under the normal load |
| 1,024 nodes | 2.5 of 4; 2.8 blocked; 3.2 flooded | No miss while blocked. 75 at the onset of the flood. |
| 256 nodes | 2.5 of 5; 2.9 flooded | No miss, with a power loss |

I chose 228 machines of 5 cores, with 18 nodes each, and expected 3.8 cores in use under the flood. **That was too few.** The
median machine used 3.5 under the block already, and the busiest 4.3. A sampled machine lost 9% of its time to its host.

The first start imported 270 keys/s a shard, which would not have finished in its phase, so I started again with a longer one. The
second imported 20 million keys in about 4.5 minutes.

## Second attempt, at `c29bf39`

| What broke | Evidence | Since then |
|---|---|---|
| A1 | Up to the end of the block, 36,342 reads ended in an error. 34,839 came from one load generator, which also missed before the attack, and 1,033 from two of the twelve busiest machines. The other 470 were on 41 keys, most of them among those whose copies the attacker knew. | The client's window dropped calls whenever a cluster was slow. It now has a rate floor. Whether that explains the one generator is not known. |
| A3: 4.95 | The median 1 s ratio was 4.3, and 4.6 in a second before the attack. With Zipf writes the hottest key takes about 280 writes/s (calculated), and each is a request to all 37 members, against a mean of about 300 requests/s a node. | Not changed. Relays spread a hot key's reads, and nothing spreads its writes. |
| A6: 333 KB/s at the busiest node, against a mean of 44 | Such nodes received 10 to 20 MB/s of maintenance for several seconds, for a state of 1 to 2 MB. A slow snapshot was hedged every 400 ms, discarded at the seal, and then sent again by the leader every 2 s. | `7906a5b` backs off all three. On 64 starved nodes the busiest fell from 230 to 127 KB/s, in one run each. |
| Memory: 243 MiB, and 521 nodes over 128 | The median node peaked at 113 MiB, of which about 29 are the harness's program file. The two highest peaks coincide with those snapshots. | In a heap profile of a smaller cluster, Pebble's flush and compaction held three to four copies of a snapshot. Storing it in pieces should remove that, and changes the disk format. Not built. |
| The flood | Goodput fell to 46,000 to 117,000 reads/s. A few nodes sent up to 80 MB/s and reached 1.2 GiB, and their requests were 42 times the mean. I stopped the run after two minutes, so it has no recovery and no final read. | `7906a5b` also bounds what a blocked barrier fetches, which is the probable cause. A small cluster did not reproduce the storm, so that is unconfirmed. The 25,000 requests a second at those nodes are unexplained. |

That flood was also weaker than specified: the attacker used the client's congestion window, which `d096a18` turns off for it.

## What the next run needs

- At least 8 cores for 16 nodes, and load generators on machines of their own.
- Snapshots stored in pieces, and an answer for a key that takes 6% of all writes. The leader could merge consecutive
  unconditional writes of one key into one entry.
- A rehearsal that lasts long enough for the states to grow. Mine had three minutes of load, and showed none of the last four rows.

## Checking

Each machine split its history into 16 partitions, and 16 machines checked one each: 145 million operations in about 35 s,
including the transfer. The clock error between machines was 457 ms, so operations closer than that count as concurrent.

## Third series: questions that need several machines

One 32-core machine holds 256 nodes at the brief's rates, and its disk holds 4 million keys. It cannot answer these:

1. Does the one-command harness work on separate machines, and how much time do their hosts take today? Five machines answer that.
2. With full shards (1.56 million keys each) and 20 nodes on each machine, which shard is late at the start, do intact disks still refill, do the
   generators stay on schedule, and what saturates first under the flood? A quarter of the cluster answers that: 1,024 nodes and 50 million keys, with half of the attack's length.
3. Only if the quarter is valid: does `full-scale.yaml` pass?

### The quarter, at `6a75525`

1,024 nodes and 50 million keys on 49 six-core virtual machines, with 10 generators and 5 flood senders of the same size, and an MTU of 1,500.
I started 74 machines, measured each for 15 s, and gave back the 10 with the most steal. Both runs together used 166 core-hours.

| | Block for 150 s, seed 501 | Flood for 120 s, seed 502 |
|---|---|---|
| Valid | Yes: steal 5.8%, generator lag 33 ms | **No:** steal 5.4%, lag 362 ms at one generator, 3 to 9 ms at the others |
| Missed reads; safety violations | 0 of 9.0 million; 0 | 0 of 7.9 million; 0 |
| Median; warm p99.9 of the worst 5 s; slowest read | 27; 1,049; 1,597 ms | 26; 967; 1,720 ms |
| Missed writes; median write | 0; 147 ms | 0; 147 ms |
| A3; A5; A6; A8 | 2.10; 0.99; 182 KB/s; none | 2.23; 1.00; 189 KB/s; 1.20 |
| A read | 3.7 peer read requests, 27 packets, 7.2 KB, 1,808 µs | 3.9, 26, 6.7 KB, 1,821 µs |
| Peak memory; all nodes ready | 198 MiB; 13 s | 210 MiB; 12 s |
| Median node machine: busy; its tunnel's core | 48%; 45% | 53%; 55% |

- No intact disk refilled in 321 restarts of the first run, and no generator collapsed.
- The first run's verdict was `failed`, for two faults of mine: an edit of the scenario had removed its flood, and the signal that ends a CPU profile killed a node that was just restarting.
- The flood reached its rate: nodes without packet loss received 910 to 950 requests a second. The report's mean of 520 hid that, because the other half lose 40 to 90% of their packets. It now gives the upper quartile too.
- The slowest reads were at the onset of the attack, and waited for three or four silent members or relays in series, about 220 ms each.
- **Wrong guess: that a measurement finds the good machines.** The best of 74, at 0.6% steal, had 28% a minute later. At any moment some machine had 40 to 70%.
  One stall of about a second in 4,900 generator-seconds made a run invalid, and the full size has 28,000.

### An eighth, before the full size

The listener, the clients' policy, the barriers' pacing and the disk's sync have changed since the quarter. Do they hold on slow machines, with a tunnel that
may not carry segmentation offload, before a run that costs 25 times as much? 512 nodes and 25 million keys, with a minute of each attack, answer that.

At `d4d9d716`, seed 503, on 25 machines with 5 generators, it **failed, and was invalid**: the hosts took 24% of the median machine, an hour after they had taken 5%. It used 27 core-hours.

- **The harness's fault.** The data took 55 to 163 s instead of 65, so some machines started their nodes over a minute late. The snapshot was then late too, and the block
  began while shard 3 was still on a group that the attacker knew. That shard was down for the block's minute, with explicit errors: 141,000 of the 199,000 misses.
  The machines now agree on the start once all have their data.
- One generator had 55 to 70% steal, lagged by 3.6 s, and opened up to 9,000 connections a second. It recovered by itself, unlike those of `c3d337a`.
  The other shards' misses are probably its own, but the report did not count misses by generator. Each generator now logs them.
- No read missed in the last 35 s of the flood, at a median of 60 to 100 ms. No answer was wrong in 3.6 million operations.
- While the shard was down, every generator opened four times as many connections as before.

### The full size, at `9634a063`: failed, and invalid

`full-scale.yaml` unchanged, seed 504, on 256 six-core machines: 198 for nodes, the 38 best for the load, and the 20 worst for the flood. It ran to its end, and used 660 core-hours.
The hosts took 10.1% of the median machine (14 to 18% before the attack), and every generator lagged by over 50 ms, so no timing gate could pass.
It counts as failed all the same, because **the cluster collapsed and did not recover: 39.6 million of 103.9 million reads missed.**

| | Result |
|---|---|
| Safety | No violation in 115.8 million operations, among them 310,060 writes with an unknown outcome. The final read reached only 33,912 keys. |
| Before the attack | Median 85 ms. Only one or two generators missed reads, on hosts that took over half of their time. |
| The block's onset | For 40 s every generator missed reads, the healthy ones 5 to 10%. Then one of those missed 2 in 70 s, at a median of 110 ms, although the block went on. |
| From the kill of one machine on | The same storm, which did not end: 13 to 33% of the reads missed. |
| With the flood, which had its full rate | 55 to 85% missed, and still did 19 s after its end. |
| A3; A4; A5; A6; A8; memory | 13.7; 87.8%; 1.46; 245 KB/s; 1.84; 246 of 256 MiB |
| A read before and during the attack | 4.7 and 6.9 peer read requests, 39 and 53 packets, 2,718 and 3,232 µs |
| Refills | 30 in about 4,900 restarts with intact disks, against 396 in 760 at `c3d337a`. They are not traced. |
| Start | 87 machines had a node that was not ready after 30 s, and the others needed 28 to 30. No one shard was late: after 20 s, 57 of 129 had not rotated yet, on machines that were 92% busy. |

**The queues were in front of the nodes, probably in the machines' network.** Each machine's tunnel has one thread, which was 58% busy before the attack, and 75 to 90% in the storm.
Slow reads waited for barriers, silent members and transit, and hardly ever in a node's own queue. The storm feeds itself:

| Median machine, a second | Before the attack | Blocked, no storm | Storm |
|---|---|---|---|
| Connections that a generator opens | 330 | 500 | 2,000 |
| TCP segments that it receives, the tunnel's included | 39,000 | 41,000 | 70,000 |
| Datagrams that a machine's nodes receive | 14,000 | 15,000 | 22,000 |

At a healthy generator, warm readers missed six times as often as cold ones, evenly over all keys, and all by timeout.

**Wrong guess: that a quarter predicts the whole.** At the same density a read needed 27 packets at 1,024 nodes, and 39 at 4,096, so the tunnels had half the headroom.
`c3d337a` had no such storm in its 146 s of attack, on worse hosts. So the next question is whether the changes since `6a75525` cause it: wider hedges, hedges that are declined later, and
connection races. 512 nodes on 15 machines, whose tunnels are as busy, should be able to compare those versions.

### 512 nodes did not reproduce the storm

`9634a063` on 15 eight-core machines with 5 generators, a million keys, an epoch of 30 s, and 50 s of the block with 2% crashing. Both runs were invalid, with 12 and 10% of steal.

| Rates | Median tunnel | Datagrams a machine, a second | Missed reads | Warm p99.9 |
|---|---|---|---|---|
| Normal | 49% | 12,000 | 0 | 586 ms |
| 1.8 times | 66% | 19,000 to 24,000 | 0 of 3.4 million | 975 ms |

So as many datagrams as in the storm caused none here. **A busy tunnel alone is not the cause**, and I did not compare the versions. These runs used 66 core-hours, about 45 of them idle by mistake.
The candidates that remain:

- **Sessions.** At the full size, nodes dropped 0.16 datagrams for each client request because they did not know the session. After each restart, 4,095 peers repeat a handshake, which delays their message by two round trips.
  First contacts also last minutes at that size, and may explain part of the 39 packets. Handshakes were not counted.
- **The listener's read limit,** whose target latency is below that of slow machines. [The model](bug-retry-storm-on-slow-machines.md) shows it, but the report does not count those refusals.
- **Wider and later-declined hedges.** Commit `419e85dc` removes both, and the next commit restores them. It sends fewer datagrams in the simulator, and has no real run.
- **The harness's pool,** which keeps two idle connections for each of 4,096 nodes, and so reconnects more than at any smaller size.

## Fourth series: does the storm end?

Neither 512 nor 1,024 real nodes showed the storm, and one machine cannot run more than 256. So these questions need 4,096 nodes, on machines of the same kind and density:

1. Which datagrams make up the 39 packets of a read, and which kinds grow during the block?
2. Do the changes that end the storm in the simulator end it on real machines, at the block's onset and after the kill of a machine?

Both showed within the first minute of their fault. So a run can be a third as long as `full-scale.yaml`, with a quarter of its keys and no flood machines, at under half of the cost.

### `119ea528`: no storm, and invalid

4,096 nodes and 50 million keys at the full rates, seed 611, on 198 six-core machines with 38 generators. 409 nodes were blocked for 100 s while 2% crashed, and one machine's nodes were killed. It used 284 core-hours.
The hosts took 6.2% of the median machine, and up to 60% of single ones. Nine generators lagged by over 50 ms, one by 3.1 s, so the run is invalid.

| | `9634a063`, 200 million keys, steal 10.1% | `119ea528` |
|---|---|---|
| Missed reads | 39.6 of 103.9 million | 56,307 of 28.2 million, all but 236 at four stalled generators |
| At the 29 generators on schedule | None was | 184 of 21.5 million |
| Safety violations | 0 | 0 in 30.1 million operations |
| Median read | 85 ms before the attack | 46 ms in the whole run |
| Peer read requests a read, before and during the attack | 4.7; 6.9 | 3.2; 3.3 |
| Datagrams sent for a read | About 19.5; 26.5, as half of the packets in and out | 11.1; 12.3 |
| CPU a read during the attack | 3,232 µs | 1,761 µs |
| A3; A4; A6; A7; memory | 13.7; 87.8%; 245 KB/s; never; 246 MiB | 2.65; 99.97%; 239 KB/s; 0.4 s; 219 MiB |

The runs differ in their keys, length and hosts too, so the table does not give the gain of the changes alone.

That run had no flood, and a quarter of the data. Two questions remain before the last full-length run, and the size has surprised before:

3. Does the flood stay at its nodes at 4,096, where it has only been seen during the storm?
4. With 200 million keys and the change feed, do the start, the memory and A6 keep their limits?

A minute of each attack answers them. The generators get eight cores, to see whether a larger share of their hosts keeps them on schedule.

### `89f5c53d`: no miss at a generator on schedule, and invalid

4,096 nodes and 200 million keys at the full rates, seed 612, with 38 eight-core generators and 18 flood machines. 409 nodes were blocked for 55 s and then flooded for 75 s, while 2% crashed and one machine's nodes were killed.
It used 340 core-hours. The hosts took 9.0% of the median machine. Ten generators lagged by over 50 ms, one by 2.6 s, so this run is invalid too.

| | Result |
|---|---|
| Safety | No violation in 36.7 million operations. The final read reached 744,816 keys in its 10 s. |
| At the 28 generators on schedule | **0 of 24.1 million reads missed.** |
| At the others | 118,037 missed: 29 at one, the rest at four whose hosts stalled them repeatedly. Five missed none. |
| Median read; median write | 43 ms; 106 ms |
| A3; A4; A5; A6; A7; A8 | 2.48; 99.996%; 1.07; 248 KB/s; 7.5 s; 1.37 |
| Datagrams sent for a read, before and during the attack | 12.4; 13.4 |
| Memory | 245.5 MiB resident. The logged live heaps were 102 to 119 MiB. |
| Slowest start of a machine's nodes | 24.3 s, and 15.4 s at the next |
| Intact disks that refilled | None in the machines' logs |

- In the first run, all but one of the 184 misses were explicit errors for 11 keys from before the cutoff, whose copies the attacker had all blocked. This run's attacker blocked all copies of 1,206 keys, and no such read failed at those generators.
- **Wrong guess: that larger generators stay on schedule.** Ten of 38 lagged, against nine with six cores.
- **A measurement does not find good machines.** In the first run, a machine's steal before the run had a correlation of 0.07 with that during the attack. Its steal in the first 40 s of the load had 0.66, but the best 38 by that figure still had up to 50% in some 5 s.
- So with a quarter of the generators stalling in four minutes, a valid run of 13 minutes is unlikely on these hosts.

### The rehearsal of both runs

Do the launch script and the new report work on separate machines? Three four-core machines answered that before the first run, for half a core-hour, and this question was recorded only afterwards.
Both worked. The run of 40 nodes failed and was invalid: its machine kill stopped half of the nodes, the hosts took 28%, and 9,655 reads missed. It had no safety violation in 81,277 operations.

## Fifth series: four times the rates, and the whole schedule

One machine holds 256 nodes at the normal rates, so it cannot answer these:

1. Do 1,024 nodes with full shards hold four times the rates under attack, and what saturates first? That is the full size's load on a quarter of its nodes.
   `fourfold-rates.yaml` on 128 five-core machines, which keeps each machine's packet rate near that of the last series, answers it with a minute of each attack.
   It also tests the report's new tables on separate machines.
2. The first such run was invalid, like all before it. Does [handing the load over](load-handover.md) keep the generators on schedule? Only many generators on busy hosts can show that, and repeating that run costs a third of the full size.
3. Does the final design pass the whole of `full-scale.yaml`, and [where does its time go](where-the-time-goes.md)? Only 4,096 nodes can answer that, in the shape of the last series.

### Four times the rates

1,024 nodes and 50 million keys at 150,000 reads/s and 5,000 writes/s, on 128 five-core machines. Both runs were invalid, and used 165 and 163 core-hours.

| | `4cb61cca`, seed 701 | `1ca7b6dd`, seed 702 |
|---|---|---|
| Steal at the median machine; worst generator's lag | 2.3%; 4,352 ms | 10.6%; 476 ms |
| Safety violations | 0 in 35.8 million operations | 0 in 35.5 million |
| Missed reads | 98,680 of 32.1 million, all at three stalled generators | 10 of 31.8 million, 4 of them of keys written after the cutoff |
| At the generators on schedule | 0 of 27.9 million | All 10 |
| Median read; median write | 56; 98 ms | 67; 107 ms |
| A3; A4; A5; A7; A8 | 2.35; 99.90%; 1.06; 0.1 s; 1.27 | 3.13; 99.98%; 1.03; 6.1 s; 1.23 |
| A6 at the busiest and the mean node, against 300 KB/s | 457; 226 | 524; 235 |
| Memory | 252 MiB | 254 MiB |
| A read under attack | 9.1 datagrams, 1,028 µs | 9.4 datagrams, 1,028 µs |

- **The median machine did not saturate.** It was 40 to 41% idle, the busiest was 91% busy, and there was no storm. A6 fails at these rates, as [calculated](maintenance-bytes.md).
- The first run's final read had 15 s, and ended at about 89% of its keys. That was my scenario's fault, and it now has 30 s.
- **All 10 misses were of reads that started in the block's first 3 s,** while a tenth of the machines with nodes lost a third or more of their time. In six, the client's retry budget withheld attempts after a refusal or a declined hedge, for up to 1.4 s. An app reads four times as often here, so it has more concurrent reads to pay for.
  One had 13 attempts, which were silent or refused. The other three had 6 to 9 attempts each, most of them silent. The ten were in six shards. Slow attempts peaked at 92 s for silent members (8,701), and at 94 s for barriers (8,209), when 10 also failed because a shard counted as down. I did not trace those peaks.
- I left the budget unchanged. It is part of what ended [the storm](retry-storm.md), and no second full-size run could have checked a change.

### The full size, at `4c344824`: passed

`full-scale.yaml`, seed 703, on 196 six-core machines, with 42 five-core generators and 18 four-core flood senders, and an MTU of 1,500. It used 597 core-hours.
The hosts took 2.6% of the median machine, and the worst generator lagged by 18 ms, so the run is valid. No gate was changed. Since the last full-length run, the scenario's final read has 60 s instead of 50, and four nodes write a CPU profile.

| | Result | Gate |
|---|---|---|
| Safety violations | 0 in 115.2 million operations | 0 |
| A1 | 0 of 60.6 million reads missed. The slowest took 1,688 ms. | 0 |
| Reads of older and absent keys, which have no gate until they are relocated | 1 of 43.0 million missed | |
| Read: median; p99; warm p99.9 in the worst 5 s | 43.5; 210; 860 ms | The last has a goal of 100 ms |
| A3 | 2.79. It was 3.15 for client requests alone, 8.9 in the worst second, 5.7 for CPU time and 15.9 for bytes. | 4 |
| A4; median write | 0 of 2.8 million missed; 105 ms | 1% |
| A5; A6; A7; A8 | 1.03; 179 KB/s; 2.0 s; 1.34 | 1.5; 300; 10; 1.5 |
| Memory | 249.7 MiB | 256 |
| A read under attack | 3.2 peer read requests, 13.4 datagrams, 7.6 KB, 1,834 µs | |

- **The load was complete.** Generators [paused](load-handover.md) for 5% of the attack, at most 6 of 42 on average in any 5 s. The attack phase had 151,560 reads/s with the sweep, and no 5 s had under 149,100. The sweep read 928,182 of its million keys.
- A quarter of the flooded nodes received at least 875 of the specified 915 requests a second. Half of them lose 40 to 90% of their packets, so the mean was 507. Of 71 million flood requests, 54 million were refused.
- **The one miss** was of a key from before the cutoff, in the block's first second. Three coordinators each gave an explicit error after 1.5 s. The attacker had blocked all copies of 1,004 keys, but I did not confirm that this was one.
- A second after the flood's end, the nodes' budgets refused 36,828 attempts in one second, which is untraced. No read missed then.
- The machines' logs show one refill, in 4,881 restarts with intact disks. Its cause was a late commit of an earlier process's copies.
- S3 and S5 were not exercised: the scenario has no power loss, and no write had an unknown outcome. Nor was A2, because the run is shorter than the relocation period.
- The write buffers started empty, and the writes follow Zipf's law, so the run does not refute [the calculated A6 with full buffers](maintenance-bytes.md#states-at-the-busiest-node).
- **The hosts were quiet.** Twenty minutes earlier they took 10.6%, and the run at four times the rates missed 10 reads. The result does not show that the full size passes on such hosts.

## Sixth series: as Jorvik would run it

The only pass had no TLS, empty write buffers, no power loss, and 6 MiB of memory to spare. Barriers, appends and maintenance traffic have changed since.
On one machine, 20 nodes ran the new scenario's options to their end. That machine cannot cut the power, or hold full shards. So these questions remain:

1. Do full write buffers, TLS and a machine that rejoins after a power loss work on separate machines, and how much do the hosts take today? 256 nodes at the full size's density answer that, with a minute of each attack.
2. Does `full-scale.yaml` pass with all three, and where does the time of its reads and writes go? Only 4,096 nodes can answer that.

### The rehearsal

252 nodes and 12.3 million keys on 12 machines, with 3 generators, seed 801, for 13 core-hours. The harness worked, and the machine rejoined after its power loss. No answer was wrong in 3.5 million operations.

**It failed, with 707,885 of 2.8 million reads missed, because my scenario kept the sweep of a million keys.** That tripled the reads during the block. The generators' links then had round trips of a second, which is [the storm on a shared link](bug-clients-fill-shared-link.md).
It ended with the sweep. In the generators' steps of 5 s that were on schedule, none of 1.1 million reads missed.

### The full size, at `781296d6`: no miss, and invalid

`full-scale.yaml`, seed 821, on 196 six-core machines, with 42 generators and 18 flood senders of five cores, and an MTU of 1,500. It used 579 core-hours. The hosts took about 3% of the median machine before the data was created, and 4.9% during the attack.
**Five of the 42 generators lagged by 55 to 68 ms, and the limit is 50, so the run decides no gate that depends on timing.** Their reads are counted below all the same.

| | `4c344824`, valid | `781296d6`, invalid | Gate |
|---|---|---|---|
| TLS; full write buffers; a power loss | None | All | |
| Safety violations | 0 in 115.2 million operations | 0 in 115.2 million | 0 |
| Clock error, within which the check orders no operations | Not reported | 492 ms | |
| A1 | 0 of 60.6 million missed | **0 of 60.6 million** | 0 |
| Reads of older and absent keys | 1 of 43.0 million | 73 of 43.0 million | |
| Read: median; p99; warm p99.9 in the worst 5 s | 43.5; 210; 860 ms | 47.4; 251; 946 ms | |
| A3, in requests of the worst 10 s | 2.79 | 2.84 | 4 |
| The same in the worst second; in bytes; in CPU time | 8.9; 15.9; 5.7 | 7.4; 9.1; 4.3 | |
| A4; median write | 0 of 2.8 million missed; 105 ms | 0 of 2.8 million; 112 ms | 1% |
| A5; A7; A8 | 1.03; 2.0 s; 1.34 | 1.01; 1.5 s; 1.38 | 1.5; 10; 1.5 |
| A6 at the busiest node | 179 KB/s | 263 KB/s, and 178 at the mean node | 300 |
| Memory | 249.7 MiB | 252.6 MiB. The largest logged live heap was 151. | 256 |
| A read under attack | 13.4 datagrams, 7.6 KB, 1,834 µs | 14.9 datagrams, 9.1 KB, 2,193 µs | |

The two runs also differ in their hosts, so the table gives the cost of no single change.

- **The load was complete.** No 25 s of the attack had under 149,800 reads/s. About 4.5 generators were paused on average. A quarter of the flooded nodes received at least 865 of the specified 915 requests a second.
- **The 73 misses** were explicit errors for 5 keys of one shard, from before the cutoff, in the block's first 101 s. Of that shard's 767 logged failures, 687 had waited longest for a page. The attacker had blocked all copies of 1,010 keys, so this is probably [a blocked placement](bug-blocked-placement-never-moves.md), but I did not compare the keys.
- **The power loss** stopped the 21 nodes of one machine for 15 s, four minutes into the block. Only 6 of them lost their unsynced writes, because the volume that can drop those holds no more. S5 and A2 were again not exercised.
- **A6 holds for these writes,** which follow Zipf's law, and for a mean over 10 minutes. Uniform writes [flush more](maintenance-bytes.md#the-parts).
- The buffers were full of keys that no page had yet, and the change feed started empty. Flushes ran from the first minute.

**Clients gather at the nodes that have run longest.** A client leaves a node that fails, and has no reason to return. Five minutes after its restart, the killed machine had 292 client requests a second, and the median one 836.
The run had 4,881 restarts, and the standard deviation over the machines rose from 121 to 198. From the attack's seventh minute on, some nodes reached [their forwarding budget](forwarding-budget.md), which refused up to 1.5 attempts for 1,000 reads.
That probably also explains the earlier run's refusals after the flood. The budget moves those clients on, and no node had over 3.1 times the mean client requests. No read missed, so I changed nothing:
a client that changed its node periodically would pay a handshake each time, and would more often meet a blocked node.
