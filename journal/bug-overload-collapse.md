# An overload of the whole cluster collapses its goodput

**Open. Found by** the [release runs](release-runs.md) of `overload` (KB59) and `tls-connections` (KB60), an independent run of each, and the [hedging model](hedge-storms.md) (KB61).
[Performance](../docs/performance.md#present-misses) has the figures. No run gave a wrong answer.

**Cause.** Slow answers make independent clients hedge and retry. Their handshakes, and the refusals, take the capacity that the first attempts need.

## Attempts

- **The read limit's earlier target of 20 ms**, instead of 200, was the suspected cure. In the model, a flood at half of the packet rate then missed 7,028 of 18,707 reads instead of none, so it was rejected.
- **Smaller write windows** ended [a lasting write collapse](bug-write-collapse-outlasts-overload.md) in the simulator, and were kept. They did not raise the writes' goodput during the overload, which stayed under 10% of the load.
- Three runs of 32 real nodes on one core of a busy machine were invalid, with a generator lag of 68 to 190 ms. A9 was 23 and 65% with the present target, and 0% with 20 ms. A valid run needs an idle machine.

**Tests.** `TestAttackOnABusyNetworkCausesNoHedgeStorm` and the `overload-2x` rows of `TestPolicyMeetsTheStricterLimits`, in `internal/protocol/hedging`, are expected failures.
They run the client's policy against a model of the nodes. In the first, 84 and 88% of the reads miss.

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
