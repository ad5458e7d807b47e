# Distance between sites

## Problem

A node had one base round trip for all peers, so a mix of distances looked like queueing. On idle simulated machines at three sites 30, 80 and 150 ms apart, 1,916 of
112,000 reads were refused or failed. A read crossed between sites two or three times, [a distant member counted as inactive](bug-distant-member-counts-as-inactive.md),
and [blocked TCP went unnoticed](bug-slow-link-counts-as-blocked-tcp.md).

Simulated figures are single runs at the design load, from the coordinator and without a client's hedges. A message within a site takes 0.5 ms.

```sh
go test ./internal/sim -v -run MeasureReads -reads.nodes 256 -reads.stored 6000 -reads.seconds 12 \
    -reads.site-round-trip 30ms -reads.site-round-trip 80ms -reads.site-round-trip 150ms
```

## The estimate

| Option | Verdict |
|---|---|
| A base for each zone | Fails without zones, and where a zone is a rack or spans sites. |
| The least sample of each peer | Among 4,096 peers, most samples are first contacts. One during a congestion would hide it, and make that peer distant for good. |
| Network coordinates, or the responder's delay in each reply | Not built. Both change every message, and still need a first contact. |
| **A distance for each peer, with its zone's as the default** | Chosen: `rpc.RoundTrips` |

A round trip under 10 ms proves a distance of zero. A longer one counts only once three samples agree, or once it matches the peer's zone, and not while nearly all measured peers
are slow. Only measured peers feed the old estimate, less their distance. So the rules that were tuned in one data center get the same input there as before.
Each round of a race waits for the distance of the nodes that it calls, which replaced most fixed allowances in one place.

An idle node of 4,096 sends 16 pings in one data center, and 41 if each zone is a site. Otherwise it sends 19,000 in the first hour, and knows every peer after 5 to 8 minutes.
A flood can only make a node look more distant, and timeouts use the upper quartile, so 10% of the nodes can neither attract reads nor slow the hedges to others.

The estimate alone, at 192 nodes, took the errors from 2,111 to 0. But the median *rose* from 197 to 237 ms. The cause was not isolated: the refused reads had been fast, and early hedges had reached nearer nodes.

## One round trip: each change alone

Each row lacks one change. The nearest majority is 30, 30 and 80 ms away.

| Without | Median at each site, ms | p99, ms | Peer requests for each read | A3 |
|---|---|---|---|---|
| **Nothing** | **38, 38, 97** | **117** | **3.20** | 3.6 |
| Any distance, as before | 140, 144, 200 | 413 | 1.86 | 3.2 |
| A member at the reader's site | 68, 69, 118 | 258 | 2.13 | 3.4 |
| The nearest majority | 83, 155, 160 | 240 | 2.92 | 2.8 |
| Holders at the reader's site | 38, 38, 98 | 169 | 3.32 | 3.6 |
| Relays at the reader's site | 38, 38, 98 | 250 | 3.15 | 3.6 |
| A barrier only every third of its round trip | 36, 36, 88 | 132 | 3.98 | 3.8 |
| Shared replies of the own site's members | 38, 38, 97 | 119 | 3.74 | 3.4 |
| Asking the leader at once for a blocked reader | 38, 38, 97 | 120 | 3.22 | 3.6 |

With all sites 60 ms apart, the median fell from 143 to 73 ms, and the requests rose from 1.61 to 2.46. Without the two savings they were 4.1, at 192 nodes.
What remains is three members for each slot, each of which needs its own replies from another site. One data center needs 1.58, at a median of 16 ms.

Wrong guess: the last row looked useless, and I removed it. A hot shard's batches always need the leader, and their median then rose from 121 to 163 ms.

With seven hot keys, near relays took the medians from 90, 95 and 127 ms to 48, 51 and 104. For a hot shard at 512 nodes, a third of the relays at each site gave an A3 of 6.8,
probably because their ranges outgrew a reply. The full number at each site, with batches and turns three times as long, gave 3.3, and 2.6 with even groups.

| With 10% blocked | Median at each site, ms | A3 |
|---|---|---|
| Equal sites, three seeds | 38, 38, 98 | 3.5 to 3.8 |
| All blocked nodes at one site | 39, 38, 97 | 3.8 |
| Sites of 50, 38 and 12% | 38, 38, 112 | 3.2 |
| Sites of 80, 10 and 10% | 18, 39, 97 | 2.7 |
| Equal sites, 1,024 nodes | 39, 39, 99 | 3.4 |
| No zones, 20 s after the start, nothing blocked | 37, 34, 110 | 3.6 |

The interval was a third of the distance in these tables. On 64 real nodes that left a median of 38.9 ms against the target of 39. Ignoring the busy processors' round trips in
the interval gave 37.6, and 8 ms instead of 10 gave 37.3 (single runs). The latter adds about 0.2 requests a read in the simulator, where A3 was 3.2 to 3.8.

**A3's margin is thin.** The site in the middle is in the nearest majority of both others, so its nodes that are in two groups get about 350 barrier requests a second, and no other member can replace them.

A write's median is 200 to 250 ms, before and after: it crosses to its relay, the leader and a majority. A relay at the writer's site would save a hop, but triple the commands of a hot key. It was not built.

## Real processes

`insider-zones.yaml` at 64 nodes on 8 reserved cores, with an epoch of 12 s, 3,000 keys and an attack of 12 s. One valid run of each. "Before" is the same code with every distance taken as zero.
Medians include the client.

| | Median read in the attack, ms | Warm p99.9, worst 5 s | Missed reads | Median write, ms | CPU a read | A3 |
|---|---|---|---|---|---|---|
| Before | 226, 238, 214 | 1,573 ms | 1 | 196, 237, 236 | 908 µs | 2.0 |
| After | 37, 37, 98 | 840 ms | 0 | 220, 250, 244 | 1,155 µs | 2.5 |

With another 10% blocked every 3 s, or every 200 ms, no read or write missed at 64 nodes. The second attack ended the preference for near members, and the medians rose to 91, 140 and 173 ms.

## 256 real nodes

Each row is one run on one 32-core machine, and none had a safety violation. The smaller runs have fewer keys, and those of `insider-zones` an epoch of 20 s and an attack of 30 s.

| Scenario, nodes and seed | Commit | Generator lag; steal; busy | Missed reads in the attack phase | Medians, ms | Verdict |
|---|---|---|---|---|---|
| `insider-zones`, 256, 601 | `bbe4acc0` | 1,573 ms; 3.4%; 56% | 186,876 of 1,227,001, once builds took the processors | 38.7, 38.9, 103.9 | Invalid |
| `insider-zones`, 48, 1 | `27f5e367` | 442 ms; 1.3%; 71% | 7,071 of 142,586 in the whole run, in the first 13 s | 92.7, 90.6, 127.5 | Invalid |
| `insider-zones`, 64, 1 | `7c91d24c` | 14 ms; 7.1%; 67% | 0 of 74,220 | **40.7, 40.7**, 102.9 | Failed |
| `zone-loss`, 48, 1 | `7c91d24c` | 24 ms; 2.5%; 76% | 0 of 157,467. The slowest write took 3.7 s. | | Passed |
| `insider-zones`, 256, 602 | `7c91d24c` | 3 ms; 0%; 46% | 0 of 1,227,962 | 37.4, 37.6, 99.3 | **Passed** |
| `zone-loss`, 256, 602 | `7c91d24c` | 126 ms; 9.3%; 60% | 10,184 of 843,636. The slowest write took 5.6 s. | | Invalid |
| `insider-15-percent`, 256, 602 | `7c91d24c` | 3,140 ms; 15.4%; 73% | 165,989 of 1,227,401 | 130, 160, 179 | Invalid |

The last three ran in turn on a machine without other jobs, whose host became busy after the first. The others shared their machine. An earlier run of `zone-loss` on 48 nodes was stopped, because the load average was 185.

- In `zone-loss` on 256 nodes, the slow attempts peaked 3 to 8 s after the first zone's return, when all groups rotate back into it. [Later runs](zone-loss.md#the-work-of-a-return) traced that peak, and found that their misses came from the harness's descriptors.
- In `insider-15-percent`, reads missed from the third second on, before any attack. The harness's delays were late by 119 ms on average, and dropped 74,040 packets.
- The medians got no further margin. An interval of 7 ms instead of 8 would gain about 0.6 ms, and add 14% to the barriers' distant requests, which set A3 (calculated).

## Probing

I expected the secret order to be enough. But a read now tests one of 9 members instead of one of 27, at three sites at once, which gives nine times the information (calculated).
The Bayesian attacker of [the earlier measurements](probing.md), with one search for each site, found 12 to 18 members of a frozen group in 30 s. The majority is 14, and in one data center it found 2 to 8.

| Option | Verdict |
|---|---|
| Two or three members for each read | Still 3.6 or 2.4 times the information of one data center (calculated) |
| An acknowledgement, and an early hedge | A member that is blocked during its barrier shows as before. |
| Few members of each site serve | Breaks A3, and the attacker blocks them to reveal the next. |
| Each coordinator watches for losses | An attacker who blocks one node of each site at a time still finds 9 to 17. |
| A node outside the group runs the barrier | Would hide the members. It needs a barrier without a state, and was not built. |
| Rotate early whenever members drop out | At most 11 members. But any moving block would then rotate every group every 7 s, at about four times A6 (calculated). |
| **Rotate early once, and give up near members for three epochs** | Chosen |

`go test ./internal/lab/probing -v -run OfSites -site-round-trip 30ms`, five seeds, with an attacker who knows when each group starts:

| Blocked at each site | Members found without the rule, in up to 45 s | With it | Life of the group | In its successor, in up to 45 s |
|---|---|---|---|---|
| 8 | 10–20 | 4–10 | 7 to 8 s | 1–5 |
| 2 | 16–19 | 5–10 | 7 to 15 s | 2–3 |
| 1 | 9–17 | 3–9 | 11 to 20 s | 1–5 |

The last column is for the same attacker, whose model no longer fits. With a threshold of a third of the members instead of a quarter, it found up to 13, and 16 with probes that lose half of the packets.
Probes that lose few packets evaded the rule, so [barriers later replaced the pings](probing-across-sites.md).

A6 holds at full scale down to a mean group life of 40 s (calculated). In 10 simulated minutes at 256 nodes, it was:

| Another 10% is blocked | One data center | Three sites, without the early rotation | With it |
|---|---|---|---|
| Never | 63 s | 63 s | 63 s |
| Every 100 ms, for 6 s in each 60 | 57 s | 58 s | 55 s |
| Every 100 ms, for 6 s in each 196 | 62 s | 57 s | 51 s |
| Every 100 ms | 44 s | 29 s | 29 s |
| Every 3 s | 27 s | 31 s | 31 s |

So the rule keeps A6, but the older rule for missing members does not.

## Jitter

On slow machines in one data center, many round trips exceed 10 ms, and three of them agree often enough. Among 4,096 peers, few further samples come to correct such a distance.
So each coordinator had its own near members, members stopped pacing their barriers, and leaders sampled outages. [That cost up to 12 datagrams a read](packet-budget.md#the-budget).

| Option | Verdict |
|---|---|
| A round trip below a multiple of the jitter proves a distance of zero | Not built. A congestion would erase true distances, which then look like queues for 30 s. |
| Jitter is the excess over a peer's least round trip | Built first, with the same gain. A constant queue then merged the sites, which `TestCongestionIsNotTakenForDistance` forbids. |
| **Jitter is the median rise between two round trips to one peer, and sites differ by four times that** | Chosen. It changes only comparisons, so it ends with the jitter. A minority of flooded peers does not raise it. |

A group also counts as spanning sites only if its majority is farther than its nearest other member. If all peers are equally far, one member serves a slot, and it paces its barriers.
The price is that sites 30 ms apart count as one once the jitter reaches 7.5 ms.

## What remains

- The transport requests a lost fragment again after 10, 30 and 70 ms, at any distance. That costs duplicates, and was not measured.
- With 10% blocked, one of the 100,000 attempts timed out at its coordinator in a few runs. The cause is not established.
- Blocked members can move the nearest majority to a farther site until the group rotates. With a tenth of 96 nodes blocked at one site, that happened in two of four shards.
- Readers that are all at one site load that site's members three times as much. That was not measured.
