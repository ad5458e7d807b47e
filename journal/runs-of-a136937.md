# The runs of `a136937`

[The earlier figures](earlier-figures.md#other-attacks) have the results, and [the cost of each format](cost-of-formats.md) those of `insider`. This page has what failed, and what is known about it.

## Generating the data

An import of 200 million keys would take 45 minutes of the whole cluster. Each machine now derives every placement from the cluster's ID, and computes a digest
only where one of its nodes stores it. One four-core machine wrote its 17 GB of 200 million keys in 188 s. The first version kept a shard's copies in memory,
and ran out of it at 256 nodes, where a machine holds two thirds of all objects. A test relocates and reads a generated cluster; nothing compares it with an import byte for byte.

## Rehearsals at full density

| Nodes, commit | Result |
|---|---|
| 256, `dad6efd` | Invalid. Two four-core generators were half busy before the block, and never caught up. A generator costs about 420 µs a read, the machine's network tunnel included. |
| 1,024, `edf3003` | Invalid. [Hedges](hedge-storms.md) tripled the requests at the block's onset. The flood cut the goodput to 15%, and it did not recover. |
| 1,024, `b6f105f`, 2 minutes of attack | Passed, with no miss in 7.8 million reads. The machines had 5 cores instead of 4, so that is not the code's gain alone. |
| 1,024, `a136937`, 20 minutes | Passed. |

Before 4,096 nodes:

- The flood is too weak. Each connection waits for its answer, a node lets excess reads wait, and lossy targets lose the flood's own packets. 256 connections a target
  delivered 331 requests/s on average, and 512 delivered 499, of 925. Even the unlimited floods reach only about 1,090 reads/s a target.
- Memory peaked at 244 of 256 MiB. During the flood the median rose from about 32 to 45 ms, and the load ratio with it. The write results were still growing.
- With 20 nodes a machine, the tunnel's one thread was 43% busy, so a machine saturates at about twice its normal packets. 200 five-core machines and 56 six-core
  generators would need about 470 core-hours.

## Failures

| Run | Observation | Cause |
|---|---|---|
| `overload` and `overload-handshakes`, three seeds each | A9 of 17, 20 and 10%, and of 17, 7 and 22%. The generators lagged by 105 to 2,105 ms. | A read limit with a target of 20 ms [gave 102 to 184%](shared-processors.md), before a fix of the gate's windows, but [collapsed an attack's onset in the model](hedge-storms.md). With 200 ms, nodes probably refuse too late. All 64 nodes also shared one tunnel. |
| `flooded-leader`, seed 23 | 1 miss in 1,041,681 reads | Unknown. The history was not kept. |
| `flood-large`, seed 23 | 1 miss, of a key from before the cutoff | Unknown |
| `probing`, seed 23 | 6,619 misses within 12 s | Unknown. A build and other clusters ran on four other cores then. |
| `probing`, seeds 21 to 23 | A3 of 4.63, 4.45 and 4.51 | With 5 shards, many nodes peak at 700 peer requests/s, probably those in two groups. The busiest also ran about twice their barriers. |
| `tls-connections`, three seeds | All invalid: 1,190,022, 289,000 and 0 misses | Four or five six-core generators lagged by 5,849, 3,310 and 89 ms. |
| `stolen-secrets` | One pass, and three inconclusive controls | The intruder's requests predated this version's messages. Both are fixed, and the next complete run passed. |
| `stolen-secrets`, seed 25, on 18 cores beside the test suite | The cluster was overloaded, and one shard did not rotate for 130 s. | Elections ran about once a second, which probably restarted the rotation each time. So a lasting overload can keep a known group in place. The same seed passed on the idle machine. |
| Three runs with packet loss, and two at a round trip of 80 ms | The snapshot phase was too short. At 80 ms, about a fifth of the reads then missed. | A late snapshot names current groups, so the attack probably blocked one shard. With a longer phase, no read missed. The final read at 80 ms then reached only 98% of the keys in its 35 s. |

`block-peers` ran on one seed, and `density` not at all.

## Rejected: a new order of members in each slot

A member inherits every slot of the unresponsive members before it in the group. Commit `5170503` shuffled that order for each slot. It lowered A3 of
`probing` from 4.45 to 4.16 in one run, which still fails, and was reverted. Groups without common nodes would probably meet the gate, but a known layout would then predict the next group.

That commit changes no write, yet its other schedule fails three simulator tests. So they show weaknesses of the present code, none of which gives a wrong answer:

- `TestFloodedLeaderIsReplacedWithinOneSecond`: a write took 1.2 s, probably because its relay was the flooded leader.
- `TestWritesStayMergedWhileTheLeaderStalls`: 400 writes became 150 commands, against a limit of 80.
- `TestFreshValuesSettleInBatchesAndLeaveNoGarbage`: one object of 2,422 was not deleted.

## Twice the readers

The CPU time of a read fell to 0.61, not to a half. [Fresh values](fresh-values.md) saved most of the writes' cost, and [frequent barriers](read-path.md) spent part of that on the median.
[The profile is flat](wakeups.md), at about 10 datagrams a read. With a 20 s attack and one run for each rate, the previous release had no miss at 1.25 times the rates, and
`03f5f10` none during the attack at 1.5. The other trials were invalid, so neither limit is known.

At saturation, reads cost a third more than before, on 3 nodes and on 64. That is not profiled.

Commit `079f044` has the rejected fourth early hedge.
