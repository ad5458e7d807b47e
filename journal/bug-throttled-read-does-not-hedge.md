# A throttled read does not hedge

Fixed for an outage of the link. **Found by** an independent test of the clients' throttle, with the Go client, 100 scripted nodes and virtual time.

**Symptom.** The first throttle withheld reads that a healthy cluster would have answered. The table has the share of reads that missed 2 s, with round trips of
10 and 150 ms. The client before the throttle missed none of the first four rows.

| Case | Blocked nodes | First throttle | Now |
|---|---|---|---|
| 3 pending reads time out, then 50 start at once | none | 17%, 33% | 0 |
| | 10% | 28%, 41% | 0 |
| 50 reads a second, in the 10 s after an outage of 3 s | none | 6%, 12% | 0 |
| | 10% | 5%, 14% | 0 |
| 2 or 50 reads a second, in the 10 s after an outage of 12 s | none | not measured | 0 to 0.7% |
| | 10% | not measured | 0.1 to 3.5% |

**Causes and fixes.** Each row includes those above it. The model's `slow-link-recovery` has 3,500 apps behind one link, and collapses if they send too much.

| Change | Gain | Cost in the model |
|---|---|---|
| A returned permit wakes a read. They had polled every 400 ms, so most permits exceeded the balance's capacity. | No miss in the first row | None |
| A probe is due within 1.6 s of a read's start. It had taken up to 4.5 s. | `recovery` and `network-recovery` miss a read on 0 of 20 seeds, instead of 8. | None on 10 seeds |
| Timeouts that overlap the first one activate nothing. | No miss in the first four rows | `slow-link-recovery` collapses on 8 of 24 seeds. |
| The probes' interval starts at its maximum, instead of doubling from 1 s. | It collapses on 0 of 24. | |

Charging no permit for an overlapping timeout made it collapse on 5 of 5 seeds. Three permits for a timeout still left 3 of 24.

Reads of blocked keys time out too, if their first node is blocked and the hedge's error comes after 2 s. With 10% blocked, a round trip of 400 ms, and half or 90% of a client's reads
at such keys, its other reads missed 4.1% or 24% with the first throttle. The changes above left 0.25% or 1.6%. An error response now also refills the balance of a client that is not throttled,
which leaves 0.14% or 0.34%, and at most 0.03% at 150 ms. The client before the throttle missed at most 0.06%.

**The last cause.** After an outage of over 4 s, a read got one or two probes and no hedge. [Timeouts without any contact](client-stalls.md) now activate no throttle.

**Still open.** Timeouts on connections that open still do, because they look like a full link or a saturated cluster, as behind a proxy that accepts and never answers, and so do those of a distant client that reads mostly blocked keys. Neither was measured again.

**Tests.** `TestPauseOrShortOutageWithholdsNoLaterRead`, `TestConcurrentReadsAfterALastingOutageAreAnsweredInTime`, `TestFirstReadAfterALastingOutageHedgesAroundBlockedNodes`,
their JavaScript equivalents, and the `outage` cases of `TestPolicyMatrix`. `TestFirstReadAfterLastingTimeoutsOnOpenConnectionsHedges` is an expected failure.
