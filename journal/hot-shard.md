# A hot shard, and bulk writes

Fewer shards and [fresh values](fresh-values.md) caused two regressions, seen at dbf4629 with 256 nodes on 21 machines: `hot-shard.yaml` collapsed,
and its preload reached 750 writes/s. All figures below are simulated, with a quarter of a core and 100 Mbit/s for each node:

    go test ./internal/sim -v -run 'SkewedReads' -skew-nodes 256 -flood-duration 3s -reads.seed 1
    go test ./internal/sim -v -run 'BulkWrites' -skew-nodes 256 -flood-duration 8s -reads.seed 1

## Reads

[Relays that locate keys](hot-shard-relays.md) have since replaced the read replicas of this section.

Every node was a relay for one slot in 32, by when its replica was 250 KB of log behind. A sync returns 60 KB, and up to 32 concurrent syncs fetched the same
entries. That saturated the member of the slot, no replica caught up, and the relays forwarded every read as well.

At the onset, a saturated member completed no barrier before its callers had hedged elsewhere, so no routing hint arrived for 900 ms.

A3 is over 3 s here, which is stricter than the gate's 10 s. Each cell has seeds 1 and 2, or only seed 1.

| Variant | A3, first 3 s | A3, next 3 s | p99 then, ms | Requests a read then |
|---|---|---|---|---|
| Before (157 misses) | 4.2 | 7.5 | 1,634 | 9.1 |
| An eighth of the nodes relay | 5.7 | 3.4 | 717 | 2.1 |
| Also, two concurrent syncs | 4.5, 6.8 | 3.1, 3.4 | 131, 133 | 1.8, 1.9 |
| Also, members do not relay, an overloaded one redirects reads, and a shard's share is taken over 0.5 s | 4.1, 6.3 | 3.9, 3.0 | 196, 163 | 2.0, 2.0 |
| Also, a forwarding relay widens the slot itself | 3.9, 3.9 | 4.0, 3.0 | 126, 139 | 1.8, 2.0 |
| **Also, the nodes in the fewest groups relay** | 3.2, 3.9 | 3.2, 2.6 | 164, 121 | 1.9, 2.0 |
| That, without redirects | 3.3, 6.3 | 3.2, 2.8 | 125, 185 | 1.9, 2.2 |
| That, with the share over 3 s (seed 2) | 5.4 | 2.4 | 159 | 2.1 |

A hedge delay of 80 ms for relayed reads, slots of 2,500 requests/s, and six relays a region each left the onset of seed 2 above 6.

One relay could still inherit its whole region from blocked ones, so each now has a standby. From 5 to 10 s of the attack, on five seeds,
A3 fell from 2.5 to 4.5, to 2.2 to 2.9. The first 5 s of `flood-one-shard` reached 4.2 on seed 2, and the next 5 s 2.7.

**Not measured:** a hot shard with a state of 9 MB. Each rotation selects new relays, which forward reads for the 3 s of their transfer.

## Writes

A leader sent each fresh value to 26 members and then to 16 holders, which filled its link. Above a budget, a write relay now makes the coordinator store
the value. That exposed a second fault: a proposer with receipts drew a new nonce, so each hedge of such a write was appended again.

| Variant, with 1,024 concurrent puts of 1 KiB | Writes/s | Failed |
|---|---|---|
| Before | 648 | 7% |
| The budget, always | 1,464 | 10% |
| Also, one nonce for all attempts | 2,747 | none |
| **Also, the budget only after a slow proposal** (3 seeds) | 1,648 to 2,253 | 0 to 0.3% |
| Also, 2 MiB of appends in flight for a whole group (3 seeds; not adopted) | 1,858 to 2,197 | 0 to 0.03% |

A permanent budget is faster here, but at 600 writes/s it cost a leader with spare capacity 12 syncs a write instead of under 2.
