# What a timed read across sites reveals

## Problem

A read takes one round trip only if the member of its site answers, and enough of the nearest majority do. Both facts show in its latency.
[The first defence](distance.md#probing) was a leader that pinged its members, and counted complete outages. [Probes that lose few packets](bug-probing-across-sites.md) evaded it.

All figures are the members in the attacker's best 10% of 256 simulated nodes, in at most 45 s. The majority is 14, chance is 2.6, and in one data center a blocking attacker finds 7 to 11 in 60 s.

```sh
go test ./internal/lab/probing -v -run OfSites -site-round-trip 30ms -loss 0.03 -reads 30
```

## A second leak

The goal was a design without a detector, in which no member's loss shows. But the nearest majority is a leak of its own. With the third site far away, a read is fast only if at most 4 of 18 members are blocked,
and an attacker can hold that test near even odds (`-distant-third-site`). It found 10 to 15 members of groups that had already given up their near members.
Any design that answers after the nearest majority, and is slower without it, gives that bit. So a group must either notice probing, or always wait for the far site.

## Options

| Option | Verdict |
|---|---|
| A third of each site's members serve its slots (the commit "Let a third of each site's members serve its slots") | It bounds the first leak at 9 members, whatever the probe is. But A3 was 3.70, 4.05 and 4.63 with 10% blocked, against 3.43 to 3.70. A read must also get past those 9 once they are blocked, which reveals the others. |
| A node outside the group runs the barrier | Not built. It hides only the first leak. Without a state, it needs a second round trip for a key with a write in transit: 22% of the reads at a Zipf exponent of 0.99 (calculated). |
| Two members alternate the barriers, and each read goes to both | Not built. It adds 2.4 datagrams to a read, and a lossy member still shows as a doubled wait. |
| Decoy nodes that forward reads | Not built. At 4,096 nodes the attacker can block the members and ten times as many decoys. |
| The leader counts every lost ping | Its pings cross sites, where a loss of 1% is ordinary. |
| **Barriers supply the evidence, and successors wait for the far site** | Chosen: `tstore/probe_evidence.go` |

Each of the attacker's reads runs a barrier, which asks all members of that site. So the group tests eight members for each one that the attacker tests, at the same time, and over paths that rarely lose a packet.
A member lists those that lost a request and answered a later one, and its Raft responses carry the list. The leader rotates once a quarter of the members are each on three lists.
That needs no packet. The pings were 8 datagrams a second for each member, or 0.5 a read at 4,096 nodes (calculated).

| Attacker | With pings | With barriers, five seeds | Life of the group | In its successor |
|---|---|---|---|---|
| Blocks a tenth | 4–10 | 6–10 | 6 to 8 s | 1–5 |
| Blocks one node at each site | 3–9 | 5–9 | 13 to 19 s | 2–6 |
| Loses 15% of the packets | **15–19** | 6–9 | 6 s | 3–7 |
| Loses 3%, with 30 reads a slot | **13–15** | 5–12 | 7 to 12 s | 2–5 |
| Loses 1%, with 100 reads a slot | Not run | 7–11 | 17 to 24 s | 1–7 |
| Blocks the nearest majority | 7–11, and 10–11 in the successor | 6–10 | 7 to 9 s | 1–6, or **10–15** without the wait for the far site |
| [Delays packets by 3 ms](bug-probing-by-delay.md) | **13–14** | **15–18** | Not shortened | |

## Wrong guesses

- Two witnesses were too few: one member with a bad link reports everyone.
- A barrier that lacked half of a majority was first taken for a failed link. But suspicion makes barriers ask fewer members of that site, so the next outage passed as probing. The test is now that no distant member has answered.
- The successors first collected no evidence. A lasting attack then got a fast group, and a rotation, after every three epochs.

## Costs

- After probing, the median read at sites 30, 80 and 150 ms apart is about 190 ms for three epochs, as it was before reads used distances.
- Steady loss *within* sites counts as probing, from about 0.05% of the packets on (calculated). Loss between sites does not: `TestOrdinaryLossesKeepNearMembers` has 1%, repeated outages and one bad member.
- With three equal distances, repeated outages of one link can count as probing, because the other site still answers.
