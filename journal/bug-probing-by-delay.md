# Probing by a small delay finds a group

**Open. Found by** the [measurements across sites](probing-across-sites.md), but one data center has it too.

**Cause.** A barrier asks more spares only after a hedge, and a group across sites counts only lost requests. An attacker who delays the packets of changing sets of nodes by 3 ms causes neither,
and still sees in a read's latency whether the member of the slot, or more members than the spares, were delayed.

Members in the attacker's best 10% of 256 simulated nodes, on four seeds. The majority is 14. The simulator has no noise, and changes a delay at once.

| Layout | 15 s | 30 s | 45 s | 60 s |
|---|---|---|---|---|
| One data center | 6–9 | 8–11 | | **17–19** |
| Three sites, 30 ms apart | | | **15–18** | |

```sh
go test ./internal/lab/probing -v -run 'MeasureCoverage$' -strategy bayesian -delay 3ms -duration 60s
```

**Options.** Neither was built. To count a late reply like a lost one would take the scheduling delays of busy machines for probing. In one data center, always asking a third of the group
as spares would close the barrier's part, and cost a group of 27 about 37% more barrier requests (calculated). It was not tried against real processes, whose noise is of the size of this delay.

**Test.** `TestProbingByDelayStaysBelowAMajority` in `internal/lab/probing` is an expected failure.
