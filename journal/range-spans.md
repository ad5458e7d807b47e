# Relays fetch what their batch spans

## The problem

Three bugs exceeded A3: [an onset](bug-hot-shard-onset-loads-one-member.md), [a moving flood](bug-moving-hot-range.md) and [hot writes](bug-hot-writes-exceed-load-ratio.md).
In each, most of the excess was keys that relays named to a member, because a range was too costly or not there yet. All figures here are simulated.

With hot writes, relays named 28,000 to 59,000 of 85,000 keys (three seeds). The worst seed had these causes:

| Why the key was named | Keys |
|---|---|
| A reply had declined, cut or invalidated its range | 23,480 |
| Two fetches were running already | 18,392 |
| The batch had under three keys of that range | 14,443 |
| The relay had no split keys, or the key was beyond its cached part | 2,808 |

## The rule

A relay fetches the keys that share the prefix of its batch's first and last key, within one range of the table. It does so once: later reads wait for a fetch that is running, for at most two batches.
The cost of a fetch thus follows the spread of the reads. No message changed, and requests are counted as before.

## Hot writes, step by step

256 nodes. Each row adds to the one above. One run can differ from the next by 1 in A3, so the rows with two seeds show only a direction.

| Version | Seeds | A3 | p99.9, ms |
|---|---|---|---|
| `e1b54227` | 1, 2, 3, 5, 8 | 3.69 to 5.27 | 435 to 647 |
| The rule | 2, 3 | 6.20, 4.08 | 833, 479 |
| A full update shrinks the range, and does not drop it | 2, 4 | 3.11, 4.01 | 662, 476 |
| An update above the budget has 8 KB, not 2 | 2, 4 | 2.65, 3.97 | 454, 389 |
| Members are no relays, and 4 members share a slot, not 2 | 1 to 12 | 2.84 to 4.67 | 413 to 941 |
| A hedged write is appended once (another change) | 1 to 12 | 2.57 to 3.73 | 417 to 692 |
| Bulk messages are paced (another change), [a member offloads](value-offload-worker.md), and one that redirected takes fewer batches | 1 to 4, 7, 12 | 3.22 to 3.77 | 363 to 438 |
| **Split keys ignore fresh values** | Those, and the new seeds 21 to 28 | 3.12 to 3.58 | 368 to 443 |

The last step lowered the members' replies from 87 and 83 MB to 39 and 47 on the two worst seeds. The busiest member now has about 2,950 appended entries, which no read path can remove, and up to 2,100 first reads.

Coordinators also ask for the split keys with their first relayed read, and not their second. That was not measured alone.

## What failed

- **The rule alone made the worst seed worse.** Waiting helps only once an update no longer drops the range.
- **Waiting for eight batches** gave 3.07 to 4.33 on five seeds, against 2.57 to 3.58 with two. The slow runs came from the leader's full link, which no wait shortens.
- **Wrong guess: that flushes invalidated the ranges.** The mismatches fell from hundreds to none when a cut update kept its range.
- **A relay with 8,000 reads in 10 s looked like a weak generator.** It is chance: of 20,000 draws for 4,096 nodes, 55 gave one node six or more turns, and 64 with independent seeds. A3 allows about eight.

## What it costs

A read can wait two more batches, or 60 ms, at the start of a relay's turn. From 24 to 900 nodes, one or two more members run barriers in each slot of a hot shard.
On 4,096 nodes, the attack on the most-read shard had an A3 of 3.37 instead of 3.60, and a median of 53 ms instead of 56 (seed 301, up to the fifth row).
