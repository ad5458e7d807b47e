# The busiest node of the insider scenario

## Problem

A3 at 256 nodes was 2.50 and 2.58 at `c3d337a`, and 3.06 to 3.13 [after barriers were paced](datagrams.md#with-the-change-feed-and-watches). It was meant to get no worse.

## The trace

A run of `46657d86` had 2.98. Each node's samples count its replies by kind, which tells the requests that it received. In seven windows of 10 s, each of the five busiest nodes was
**a member of two data groups**: it acknowledged twice the appends of other members, or led one group and followed another. These are the requests a second in one window of the attack:

| | The busiest node | The mean |
|---|---|---|
| Reads of its slots | 276 | 51 |
| Barriers | 45 | 21 |
| Fetches and lookups | 33 | 36 |
| Appended entries, and other requests of peers | 144 | 50 |
| Clients | 68 | 57 |

So half of its load is the slots of two shards, and most of the rest their appends. Pacing did not raise that node's load. It removed barriers,
which go to the least loaded members, and so lowered the mean.

## Options

Simulated figures are of 256 nodes with the load of `insider.yaml` and a tenth blocked: four windows of 10 s on each of three seeds.

| Option | A3: median and range | Datagrams a read | Verdict |
|---|---|---|---|
| Before | 2.55; 2.40 to 2.77 | 6.19 | |
| A member at the membership limit serves one of its three slots | 2.09; 1.87 to 2.52 | 6.13 | |
| **The same, except for the batches of a hot shard's relays** | 2.12; 1.97 to 2.56 | 6.10 | Chosen |
| Barriers as frequent as before | | 1.2 to 1.5 more ([measured earlier](datagrams.md#each-change-alone)) | It raises the mean, and relieves no node. |
| One group for each node | Not run | | An insider knows the present members. Excluding them would halve the candidates of the next draw, and double the blocked share of those. |
| The leader writes weights into the descriptor | Not run | | A change of the format, and the other group ends after half an epoch on average. |

Every coordinator counts a member's groups in its own directory, so no message was added. Members with one group now have the highest load, because they inherit the other slots at random.

**The rule applies up to 16 shards,** which is 815 nodes. Coordinators that disagree on a member's groups choose different members, and each of those runs barriers. With few shards, a node reads each many times a second
and learns of a rotation at once. At 4,096 nodes it reads one every 3.5 s, which would add about 15% to the barriers (estimated, not run). A3 was 2.48 there.

## A hot shard

Wrong guess: that the rule would be neutral for a hot shard. Its members' load is nearly all that shard's, so fewer members in two thirds of the slots only concentrate it.
With 90% of the requests on one shard, the second window had 3.78 and 3.48, against 3.66 and 3.15 before. Its relays therefore keep equal slots.

| 90% of the reads and writes on one shard, 12 seeds | Before | Chosen |
|---|---|---|
| The first 10 s: median and range | 4.7; 3.5 to 6.8 | 4.5; 3.6 to 6.4 |
| The next 10 s | 3.4; 3.2 to 7.0 | 3.3; 3.2 to 4.9 |

Both exceed the gate, which was [fixed later](bug-hot-writes-exceed-load-ratio.md). `TestSkewedReads -skew-nodes 256` has the scenarios whose reads alone are skewed. Its windows last 4 s, so its ratios are above the gate's. These are two seeds:

| A3 at the onset | Before | Chosen |
|---|---|---|
| No attack | 3.27; 3.48 | 2.78; 2.62 |
| `hot-shard` | 2.58; 3.07 | 3.35; 2.86 |
| `breaking-story` | 3.33; 4.62 | 2.88; 2.91 |
| `shifting-ranking` | 3.45; 4.76 | 2.57; 2.87 |
| `flood-one-shard` | 4.25; 4.88 | 3.93; 4.29 |

The test's limit of 4 thus failed on both seeds before, and still fails for `flood-one-shard` on the second.

## Real processes

On the seed of the trace, `d1ecc41e` had an A3 of 2.45 instead of 2.98, and no read missed. The host took 22% of the time at that attack's onset, and the warm p99.9 was 1,507 ms, so its other figures do not compare.
A later run with the whole attack of 120 s, on seed 201 and with 3% of steal, had an A3 of 2.41, a warm p99.9 of 229 ms, 6.54 datagrams a read and no miss.

## The median read

It stays at about 18 ms, of which the wait for a paced barrier is about 12. That wait is half the interval, and a barrier's datagrams are in inverse proportion to it: they are 0.65 a read now,
so half the wait would raise the packets from 12.5 to 13.8 (calculated). Packets decide whether 4,096 nodes meet the deadline, so the interval was kept.
