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
