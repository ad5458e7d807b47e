# Relays that locate keys, instead of read replicas

## The problem

Any reader can send distinct keys of one shard. The attack grows with the cluster, and the group hardly does: at 4,096 nodes each
member would get 4,500 reads a second. [Read replicas](hot-shard.md) needed the shard's whole state of 16 MB, and forwarded every read until they had it.
Coordinators hedged to members after two relays, so the members were flooded exactly when the relays were slow, and
[the transfers never ended](bug-hot-shard-outgrows-its-group.md).

The old test understated that. It had about 125 distinct keys at 128 shards, and read no page. `TestHotShardWithAFullState` has 780,000 keys, a full
`recent` and 330,000 results. It blocks 10% of the nodes, and at the same instant doubles the reads for 10 s. Absent keys never repeat, and every answer to the attack is checked.
Each node has a quarter of a core and 100 Mbit/s. A member is charged 3 µs for a key and 50 µs for a range; `BenchmarkLocate` measured 2.5 and 15 µs.

    go test ./internal/sim -v -timeout 0 -run FullState/absent -hot.nodes 1024 -reads.seed 1

All figures are simulated single runs, unless stated. A3 counts each key of a batch, and each range, as a request. "Batched" counts a batch once.

## The designs

Absent keys, seed 1. The cluster of 192 nodes has groups of 5.

| Design | 192 nodes: misses of the attack; A3 | 1,024 nodes: misses; A3 | Batched A3 | p99 |
|---|---|---|---|---|
| Read replicas (`189ab3f`) | 85%; 11.2 | 79%; 8.8 | | |
| Replicas that fetch from each other (`fa45a7e`) | 85%; 11.6 | 67%; 8.6 | | |
| The same, with transfers four times as fast | 0; 6.1 | 64%; 8.7 | | |
| Stateless relays, which name every key | | 0; 5.3 | 2.3 | 171 ms |
| **Relays that also cache a range** (`59e8f4e`) | 0; 2.6 | 0; 2.9 | 2.5 | 183 ms |

A replica cannot drop the results, because it needs them to apply the log. So its transfer takes over a second from any source, and
the members collapse sooner than that. Stateless relays are enough for the deadline. The cache is there only for A3 as it is defined,
which they miss. It also lowers the mean of the batched requests from 365 to 333 a second.

### Why ranges

A relay that gets random keys needs the whole page table and `recent`, 3.2 MB. For 512 relays that is 4 s of all members' links, and a lazy cache
of rows fills after 24 s (calculated). So the key's range selects the relay, which then needs 25 KB. Coordinators get the split keys from a relay's reply.

The member keeps nothing for a relay. It sends the records above the relay's version, and a digest of the whole range. A list of changes from the log
would have needed a rule for each kind of command, and for rotations. The digest needs none, and no answer depends on a clock or on the split keys.

## Each rule alone

1,024 nodes, seed 1, at `59e8f4e` with one rule removed.

| Removed | Attack | Misses | A3 | Median; p99.9 |
|---|---|---|---|---|
| Nothing | Absent keys | 0 | 2.92 | 44; 339 ms |
| The cached range | | 0 | 5.29 | 47; 337 ms |
| 8 members share a slot | | 0 | 10.31 | 109; 707 ms |
| Their barriers are 30 ms apart | | 1 (see below) | 3.10 | 37; 335 ms |
| The limit on a coordinator's reads at members | | 1 (see below) | 3.30 | 43; 357 ms |
| The members' byte budget for ranges | | 0 | 3.30 | 43; 339 ms |
| Nothing | One page | 0 | 3.14 | 43; 331 ms |
| A skewed range uses further relays | | 3,495 | 11.53 | 827; over 2,000 ms |
| Nothing | Another page every 100 ms | 0 | 5.73 | 129; 497 ms |
| The third attempt goes to a random relay | | 0 | 5.15 | 122; 646 ms |

Differences of 0.4 in A3 are within the variation between runs. The pacing, the limit, the budget and the random third attempt
therefore show little at this size. They bound loads that grow with the cluster or shrink with the group, and were not removed at 4,096 nodes.
Without the pacing the busiest member got 317 barrier requests a second instead of 122.

| Later change | Before | After |
|---|---|---|
| A read hedges after at most 200 ms plus four round trips, not 600 ms. Two silent relays then take | 1,212 ms | Under 500 ms |
| Turns of 1 s in every cluster, not 4 s below 1,024 nodes. A3 of `SkewedReads/hot-shard` at 256 nodes, three seeds | 2.7 to 3.8 | 2.3 to 2.9 |
| Two fetches of a range may run at once | 1.7% of the reads were named for that reason, at 2,048 nodes | Not measured alone |
| Coordinators fetch values above 2 KiB | 19 MB/s at a relay for 16 KiB at 4,096 nodes (calculated) | Not measured |

## Results

Each run at 4,096 nodes has 3 million reads, and none missed its deadline. The hot shard rotated during none of them, but does in runs at 192 and 1,024 nodes.
The last four columns are ratios of the busiest node to the mean.

| Nodes | Attack; seed | Commit | Misses | Attack's median; p99.9 | A3 | Batched | CPU | Sent bytes |
|---|---|---|---|---|---|---|---|---|
| 4,096 | Absent keys; 1 | Before `59e8f4e` | 0 | 50; 370 ms | 3.96 | 2.90 | 3.85 | 27 |
| 4,096 | Absent keys; 201 | `1ced50a` | 0 | 48; 371 ms | 3.82 | 2.97 | 3.66 | 25 |
| 4,096 | Stored values; 202 | `de12d3f` | 0 | 62; 444 ms | 3.60 | 2.68 | 3.27 | 18 |
| 4,096 | One page; 203 | `5d2a9b8` | 0 | 48; 348 ms | 3.05 | 2.91 | 4.94 | 40 |
| 4,096 | Absent keys; 301 | Just before `00cef84a` | 0 | 55; 431 ms | [**4.65**](bug-hot-shard-onset-loads-one-member.md) | 3.28 | 3.78 | 22 |
| 4,096 | Stored values; 302 | `00cef84a` | 0 | 58; 378 ms | 3.33 | 2.48 | 3.25 | 15 |
| 4,096 | One page; 303 | `00cef84a` | 0 | 51; 368 ms | 3.63 | 3.30 | 3.86 | 25 |
| 2,048 | One page; 205 | `de12d3f` | 0 | 72; 1,018 ms | **19.97** | 20.15 | 4.63 | 28 |
| 2,048 | Moving page; 204 | `de12d3f` | 0 | 208; 846 ms | **13.93** | 4.12 | 3.00 | 22 |
| 2,048 | The same | With the rule for moving reads | 0 | 89; 838 ms | **12.94** | 3.76 | 3.29 | 20 |
| 1,024 | Keys in `recent`; 206 | `de12d3f` | 0 | 43; 357 ms | 2.98 | 2.68 | 3.25 | 18 |

The margin of A3 is thin. About a third of the busiest member's requests in the first row are keys that relays still name: at the onset, in hedges, and in further lanes.

Two rules came from these runs:

- In the run of one page at 2,048 nodes, a root of that page got 14,500 lookups a second, because each new relay sent one for every read until it had the page.
  Lookups now wait for a fetch that is in progress, so a batch of 40 reads costs 3 instead of 40. That seed was not repeated.
- After each move of the attack, two reads of every coordinator went to one relay. A coordinator that has seen runs in 8 ranges now shares every range,
  which halved the pending reads, from about 20,000 to 10,000.

### Real processes

The state of `hot-shard.yaml` is so small that replicas had no trouble with it. These runs shared their 32 cores with other jobs:

| Code; nodes; seed | Machine busy | Valid | Missed reads | A3 | CPU a read |
|---|---|---|---|---|---|
| `59e8f4e`; 256; 101, on 20 cores | 88% | No | 595,960, from 8 s before the attack to the end | 5.53 | 622 µs |
| `59e8f4e`; 128; 101, on 20 cores | 74% | Yes | 1,045 | 2.06 | 818 µs |
| Its parent; the same | 85% | No | 57,625 | 1.98 | 733 µs |
| `c932216`; 256; 101 | 79% | No | 5,398, in the first 11 s of the attack | 2.25 | 771 µs |
| The parent of `59e8f4e`; the same | 75% | No | 1,982, in the first 5 s | 2.27 | 804 µs |
| `c932216`; 256; 102 | 75% | Yes | **1,904** of 1,137,058, from 16 to 22 s into the attack | 2.50 | 818 µs |

In the last run all five shards missed reads at once, and most slow attempts were refusals for congestion. That suggests that the machine was saturated, but
what started it is not established. These runs do not show whether relays or replicas do better on a saturated machine.

Seed 1301 then ran three times on 256 nodes, to separate the code from the other jobs. Each row is one run, in this order:

| Code | Other jobs | Machine busy | Valid | Missed reads | A3 | CPU a read | Warm p99.9, worst 5 s |
|---|---|---|---|---|---|---|---|
| `6c360b3` | Yes | 80% | No | **83,357**, during all of the attack | 2.96 | 815 µs | 2,834 ms |
| `c3d337a` | None at its start | 70% | Yes | 0 | 2.32 | 943 µs | 1,090 ms |
| `6c360b3` | None at its start | 67% | Yes | 0 | 2.24 | 911 µs | 844 ms |

So the scenario passes A1 alone on the machine, but needs two thirds of it. With a few cores fewer, reads miss for as long as the attack lasts: 46,824 attempts were refused
for congestion and 34,108 waited for a barrier. They recovered 1.9 s after it. The old code did not run beside the same jobs.

## What it costs

`TestMeasureReads` at 3, 16, 64 and 256 nodes, with and without a block, has the same median within 0.1 ms and the same requests a read within 2%.
A coordinator that is its own relay needs 18,390 peer requests for 43,200 reads, against 19,900 as a replica.

A hot shard with a small state was faster with replicas. At 256 nodes and three seeds, the median of all reads rose from 22 or 23 ms to 27 or 28, and p99.9
from at most 139 ms to at most 191. A shard's relay sends a batch every 30 ms instead of 15, because all of them are active at once.

## What failed

- **Ranges without a budget.** The first version changed relays every 500 ms, and every batch and hedge asked for the missing range.
  That filled the members' links, and 90% of the reads missed at 192 nodes. The byte budget, a limit on concurrent fetches and longer turns ended it together.
- **Separate relays for each range and lane.** An attack on 16 pages then kept 11,000 reads pending at 1,024 nodes,
  probably because hundreds of relays sent batches of one key. Lanes now share the 128 relays, so the number of batches has a bound whatever is read.
- **Lanes from every suffix of the history** take chance repeats for skew (calculated). A run of two and one long window remain.
- **The small test blocked a random tenth,** which in one run had the majorities of two groups of 5. Their shards missed 4,346 reads. It now draws again.
- **The longest reads, of 1.2 s, were blamed on the hedge delay between nodes.** They stayed when it was lowered, and occur in other shards too.
  1.2 s is the time of a client's fifth attempt.
- **The two misses above had nothing to do with relays.** All four attempts of each went to nodes that had just been cut off from their peers. Some had opened the hot shard's breaker,
  and answered at once that it was unavailable, so the client saved its retries. A breaker now opens only if the node hears some peer.
  An earlier draft had one more miss, before the test logged attempts.

[A flood that moves between ranges](bug-moving-hot-range.md) still exceeds A3.

## Safety

`TestSeeds` fails if no relay answers from a range. 3,000 seeds passed, with 19,803 such answers. Three planted bugs were each caught:

| Planted bug | Failed seeds, of 300 |
|---|---|
| The relay ignores the digest. | 27 |
| The relay answers from its range before the update. | 48 |
| The barrier of a batch does not count as every key. | 36 |

**A version does not name one value.** The first digest covered the key and the version of each recent record. An independent test rolled back the disks of all
members, which is past k, and the next write of a key got the lost write's version. The relay then returned the lost value, while the members returned the new one.
Read replicas had compared checkpoints, and so had noticed that. A checkpoint proves nothing once the member has trimmed its history or rotated, so the digest
now covers the SHA-256 of each value, which an offload keeps. `BenchmarkLocate/cached_range` rose from 11 to 14 µs to 25 to 28 µs, in three alternating runs on a busy machine.
