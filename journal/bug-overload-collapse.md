# An overload of the whole cluster collapsed its goodput

**Partly fixed. Found by** the [release runs](runs-of-a136937.md) of `overload` (KB59) and `tls-connections` (KB60), an independent run of each, and the [hedging model](hedge-storms.md) (KB61). No run gave a wrong answer.

## Causes and fixes

1. **Retries.** A client cannot tell an overload from a flood of its node, so it made up to 13 attempts, and the refusals took the capacity.
   A node that refuses twice as many reads as it answers now asks 24 peers. If 18 do too, its refusals have `Shiftkv-Overload: cluster` while it refuses most reads.
   The client then waits 1 s, and halves its retry budget. The flooded tenth alone cannot give 18 such replies. [Readers of a blocked page could](bug-blocked-page-signals-overload.md), so the detector has a further condition.
2. **The target latency.** On saturated processors a round trip took 100 ms, so no limit could reach 200 ms. In a confirmed overload the target is 400 ms.
   Its gain alone is within the noise of single runs. 600 ms was no better. An earlier attempt with 20 ms gave 0% for A9, and 7,028 misses of 18,707 in the model's flood.
3. **[Settlements repeated their copies](bug-settlement-repeats-every-copy.md).**
4. **Abandoned requests.** For 7 s after the tenfold burst, nodes still received thousands of requests a second whose clients had timed out. The listener now closes a connection that was reset in the accept queue.

## Runs

The generator had cores of its own, on a machine that was otherwise busy. Each row is one run, all but one with pregenerated keys if it has 32 nodes.
The rows with all fixes, and all with a fourfold burst, did not wait for the first rotations.

| `overload` | Fixes | Last burst | Capacity | A9 | A7 | Generator lag |
|---|---|---|---|---|---|---|
| 32 nodes, 1 core | None | None | 1,226 | 30% | 4 s | 9 ms |
| | None | 4 times | 1,384 | 14% | 9 s | 158 ms, invalid |
| | None | 10 times | 998 | 60% | 10 s | 600 ms, invalid |
| | 1 without the halving, and 4 | 10 times | 1,080 | 58% | 15 s | 226 ms, invalid |
| | All † | None | 961 | 161% | 1 s | 3 ms |
| | All † | 10 times | 1,815 | 155% | 5.9 s | 867 ms, invalid |
| | All | 4 times | 1,287 | 99% | 9 s | 3 ms |
| | All | 4 times | 917 | 122% | 3 s | 18 ms |
| | All | 4 times | 1,381 | **68%** | 3 s | 9 ms |
| Unchanged: 64 nodes, 2 cores | All † | 10 times | 2,838 | 128% | 6 s | 5,143 ms, invalid |

† A survey started at one refusal for each answer. The capacity is the highest rate without a miss, and a saturated cluster shares its barriers better, so A9 can exceed 100%.

`tls-connections` with 24 nodes on 2 cores, the original's ratio, missed no read in two valid runs, one of them with only fixes 1 and 4 and an A7 of 10.9 s. One valid run before the fixes missed 8.

| Model, five seeds | Misses of 18,500, before | After |
|---|---|---|
| Flood at 60% of the packet rate | 14,651 to 15,335 | 4,402 to 5,036 |
| Blocked phones at 60% | 15,044 to 15,622 | 287 to 611 |

No seed without a miss had one afterwards, at 53 to 77%. On real nodes, 8 surges near the capacity with a tenth blocked missed 3,570 reads before and 3,987 after, and single surges varied from 0 to 1,995.

**Cost.** In a confirmed overload, a refused read waits 1 s, and an admitted one may take twice as long. A node that refuses most reads sends 24 requests every 0.25 to 4 s. Older clients ignore the header, and retry as before.

## Open

- [Clients now throttle themselves](client-throttle.md), and [nodes report an overload sooner and limit new connections](overload-onset.md). One of three valid runs with keep-alive still missed A9, at 43%, in the third and fourth second.
- At ten times the capacity, the worst 2 s had 3 to 30% of it. One generator cannot deliver that burst with keep-alive, so A7 after it is shown only with handshakes (KB104).
- An attack on a network that is over half busy still causes misses.

**Tests.** `TestAttackOnABusyNetworkCausesNoHedgeStorm` is an expected failure: up to 38% of its reads miss, against 84 and 88%. The `overload-2x` case of `TestPolicyMatrix` has its earlier, stricter limits again.
The fixes have `TestClusterIsOverloadedOnlyWhileMostNodesRefuseMostReads`, `TestRefusedReadsAreCountedAndStateAnOverloadOfTheCluster`, `TestReadWaitsForTheRetryAfterOnceTwoNodesReportAnOverloadedCluster`,
`TestReadLimitsAllowMoreLatencyOnlyInAnOverloadedCluster` and `TestConnectionThatWasResetInTheAcceptQueueTakesNoSlot`.

## 256 nodes on one machine

`flood` and `hot-shard` nearly fill 32 cores. These single runs are in order of time. The host's share varied, so they suggest, and do not prove, that [AES-SIV](bug-memory-snapshot-repeats-state.md) tipped `flood`.
Only the runs with at most one miss were valid.

| Scenario and seed | Version | Missed reads (A1) | A3 | Host steal |
|---|---|---|---|---|
| `probing`, 51 | Format 4 with AES-SIV | 0 | 3.58 | 1.4% |
| `hot-shard`, 52 | The same | 94,328 | 3.81 | 4.8% |
| `flood`, 53, beside a compiler | The same | 73,092 | 9.51 | 6.5% |
| `hot-shard`, 52 | `f5f1d7e` | 35,114 | 2.58 | 5.5% |
| `flood`, 53 | `f5f1d7e` | 1 | 2.74 | 6.9% |
| `flood`, 53 | Format 4 with AES-SIV | 155,677 | 7.35 | 14.4% |
| `flood`, 53 | Format 4 without it | 0 | 2.82 | 8.9% |

Before the attack, a read cost 1,883 µs of processor time in the last run, and 1,483 with `f5f1d7e`. That difference is untraced.

[Later runs](overload-generator.md) explain the lag of the generator, and four of them are valid.
