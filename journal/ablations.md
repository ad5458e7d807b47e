# What each mechanism of the read path gains alone

## The problem

Escalation, time slots, pacing, relays, replicas, the hedge budget and self-health were designed from a model, or added
together after one bad run. None had been measured alone. Here each is switched off in turn.

## Method

**Every figure is simulated, not timed.** The simulator runs the production protocol code and counts requests exactly. Its
nodes never saturate, so an alternative that sends more pays in requests only, and not in latency as it would on real
machines. The code and the result of every run are in `experiments/` at commit dd557cc, as patches to 294c35f. A later commit removes them.

| Setting | Value |
|---|---|
| Cluster | 256 nodes, 16 shards, groups of 27, 8 MiB of cache, 0.3 to 0.7 ms one way, 1 to 3 ms a sync |
| Data | 20,000 imported keys, 1,000-byte values |
| Load | Poisson, 36.7 reads/s and 1.2 writes/s a node. Reads are Zipf 0.99. Writes are uniform, and 1% go to the hottest key |
| Run | 2 s of warm-up, then 15 s from the onset: about 141,000 reads |
| Block | 26 nodes lose all packets: a majority of the hottest shard's previous group, and the roots of the hottest keys. 5 others crash |
| Flood | The same 26 nodes lose 40 to 90% of their packets each way, and receive 25 times the reads. 5 others crash |
| Clients | One attempt at an unattacked node. So latency excludes a client's hedges, and a miss is an error that a client would retry |

Peer requests are those of reads that unattacked nodes receive. The load ratio is of the worst 10 s. p99.9 is of the worst
5 s, with the onset, and counts a miss as 2 s. A cell is the mean of three seeds, with the worst in parentheses; a list is
one figure for each seed. Every read was checked against the newest version that had been returned before it started, and
none was stale or held another key's value.

## Escalation against naive fallback

A read has two fallbacks: from a silent holder to the other 15, and from a silent member to the other 26.

| Case | Peer requests a read | In the first second | Load ratio | p50, ms | p99.9, ms | Longest, ms | Misses |
|---|---|---|---|---|---|---|---|
| No attack | 3.15 (3.20) | 3.3 (3.4) | 2.3 (2.4) | 14.9 | 27 (27) | 45 (48) | 0 |
| Block, escalation | 3.18 (3.21) | 3.3 (3.3) | 2.1 (2.3) | 15.8 | 146 (152) | 219 (248) | 0 |
| Block, every copy | 3.54 (3.57) | 4.3 (4.4) | 2.2 (2.4) | 15.7 | 147 (153) | 481 (487) | 0 |
| Block, every copy and every member | 7.50 (7.84) | 10.9 (12.5) | 2.3 (2.4) | 15.6 | 152 (197) | 449 (477) | 0 |

With escalation the attack costs 1% more requests. Asking every copy costs 12%, and every member too 138%, against a gate
of 50%. Members are the costly half, because each one that is asked starts its own barrier. Naive fallback buys no tail:
p99.9 is the same, and the longest read doubles. Both naive variants keep the failure detector, the caches and the hedge
budget, so this is their best case.

## Time slots and pacing

| Case | Peer requests a read | Load ratio | p50, ms | p99.9, ms | Longest, ms | Misses |
|---|---|---|---|---|---|---|
| Both | 3.15 (3.20) | 2.3 (2.4) | 14.9 | 27 (27) | 45 (48) | 0 |
| Any member | 15.50 (15.65) | 2.7 (3.0) | 4.0 | 27 (27) | 32 (40) | 0 |
| No barrier pacing | 17.13 (17.15) | 2.9 (3.1) | 2.4 | 6 (6) | 11 (18) | 0 |
| Block, both | 3.18 (3.21) | 2.1 (2.3) | 15.8 | 146 (152) | 219 (248) | 0 |
| Block, any member | 15.02 (15.08) | 2.5 (2.6) | 5.2 | 143 (146) | 163 (167) | 0 |
| Block, no barrier pacing | 16.85 (16.91) | 2.7 (2.9) | 2.5 | 133 (134) | 186 (230) | 0 |

Each is nearly useless without the other. Together they divide the requests by five, and add 11 to 12 ms to the median.

| Case | Syncs a write | Write p50, ms | Write p99, ms | Peer requests a read | p99.9, ms |
|---|---|---|---|---|---|
| Append pacing | 39.2 (40.0) | 22 | 56 (56) | 3.15 (3.20) | 27 (27) |
| None | 45.6 (46.4) | 8 | 11 (11) | 3.16 (3.22) | 27 (27) |
| Block, append pacing | 38.2 (39.1) | 52 | 193 (206) | 3.18 (3.21) | 146 (152) |
| Block, none | 43.7 (44.9) | 47 | 169 (170) | 3.18 (3.24) | 147 (153) |

Append pacing saves only 14% of the syncs at this rate, and makes the median write 2.6 times as slow. A shard has 19
writes a second, so a batch of 48 ms rarely holds more than one or two, and the 16 copies of a value are not paced at all.
It bounds the syncs of a busy shard, which these runs do not exercise.

## Relays

The hot key starts at the onset.

| Share of one key | Peer requests a read | Load ratio | p50, ms | p99.9, ms | Longest, ms | Misses |
|---|---|---|---|---|---|---|
| 30%, relays | 3.05 (3.06) | 2.1 (2.1) | 18.5 | 40 (40) | 47 (50) | 0 |
| 30%, none | 3.18 (3.20) | 2.9 (3.0) | 14.7 | 27 (27) | 50 (52) | 0 |
| 100%, relays | 1.15 (1.15) | 1.9 (1.9) | 25.3 | 41 (41) | 42 (43) | 0 |
| 100%, none | 1.72 (1.73) | 5.4 (5.5) | 14.2 | 26 (26) | 28 (28) | 0 |
| Block, 30%, relays | 3.13 (3.13) | 2.0 (2.2) | 19.3 | 231 (332) | miss | 0, 6, 1 |
| Block, 30%, none | 3.24 (3.26) | 2.7 (2.9) | 15.4 | 146 (154) | miss | 0, 2, 0 |
| Block, 100%, relays | 1.21 (1.23) | 1.9 (2.0) | 26.1 | 350, miss, 346 | miss | 52, 324, 47 |
| Block, 100%, none | 1.78 (1.83) | 5.4 (6.7) | 14.5 | 188 (386) | miss | 0, 33, 0 |

Without relays one key breaks the load ratio's gate of 4, already at 256 nodes. With them the ratio stays near 2. They cost
up to 11 ms at the median, and much more under attack: see the last section.

## Replicas

From the onset, 80% of the reads are of distinct keys of one shard, half of them absent. Relays stay on.

| Case | Peer requests a read | Load ratio | p50, ms | p99.9, ms | Longest, ms | Misses |
|---|---|---|---|---|---|---|
| Replicas | 3.13 (3.14) | 2.2 (2.2) | 23.5 | 42 (42) | 44 (44) | 0 |
| None | 3.98 (3.99) | 3.6 (3.7) | 21.8 | 41 (41) | 43 (43) | 0 |
| Block, replicas | 3.21 (3.23) | 2.3 (2.4) | 24.6 | 327 (490) | miss | 16, 12, 4 |
| Block, none | 4.08 (4.10) | 3.5 (4.0) | 23.0 | 328 (470) | miss | 15, 7, 7 |

Relays alone cannot merge distinct keys. Replicas save 21% of the requests, and keep the ratio well under the gate.

## The hedge budget and self-health, in a flood

The requests include those that the flooded nodes pass on, divided by the legitimate reads.

| Case | Peer requests a read | Busiest node, requests/s | Load ratio | p50, ms | p99.9, ms | Longest, ms | Misses |
|---|---|---|---|---|---|---|---|
| Both | 3.74 (3.80) | 614 (638) | 2.3 (2.3) | 16.4 | 210 (314) | miss | 2, 0, 0 |
| No hedge budget | 4.24 (4.36) | 675 (701) | 2.3 (2.3) | 16.6 | 162 (187) | 387 (465) | 0 |
| No self-health | 25.43 (25.69) | 3,096 (3,218) | 2.5 (2.6) | 16.4 | 163 (179) | 328 (436) | 0 |
| Neither | 32.49 (32.61) | 3,621 (3,975) | 2.4 (2.6) | 16.1 | 182 (208) | 372 (411) | 0 |

Self-health is the defence: without it, a flooded node passes its flood on, and the other nodes receive 7 times the
requests. The hedge budget saves a further 12%. The load ratio shows neither, because the mean rises with the maximum.

## Choice

All of them stay. Append pacing has the weakest case, and rests on the timed runs of `journal/pacing.md`.

## Wrong guesses, and what was still wrong at c093d25

- The design treats fan-out to the copies as the danger. Fan-out to the members costs ten times as much.
- The first flood run suggested that the hedge budget doubles p99.9. That was one seed, and at c093d25 the order is reversed:
  152 (157) ms with the budget, and 187 (196) ms without.
- **Self-health has false positives.** Every miss whose error was logged was a healthy node that judged itself impaired
  and refused a read at once. It judges on 12 peers, and when 12% of the nodes are down, 4 of 12 are down by chance in
  4.6% of the samples (calculated). A sample of 24 removes most refusals, and limits a flood as well: 3.63 requests a read
  against 3.62, with no miss.
- **Relays triple the tail under attack**, to above the goal of 250 ms. The likely cause is that a read tries two relays
  in turn, and a relay then hedges among members by itself.

One key takes all reads, with the block, at c093d25:

| Case | Peer requests a read | Load ratio | p50, ms | p99.9, ms | Longest, ms | Misses |
|---|---|---|---|---|---|---|
| Unchanged | 1.25 (1.29) | 2.1 (2.2) | 26.3 | miss, miss, 406 | miss | 133, 78, 16 |
| Self-health on 24 peers | 1.25 (1.27) | 2.2 (2.2) | 26.2 | 410 (487) | miss | 7, 5, 6 |
| No self-health | 1.25 (1.27) | 2.2 (2.4) | 26.2 | 400 (482) | 678 (814) | 0 |
| No self-health, no relays | 1.82 (1.87) | 7.1 (8.5) | 14.4 | 129 (149) | 149 (183) | 0 |
