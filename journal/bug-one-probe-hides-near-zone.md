# One slow probe keeps a client in a far zone

**Open. Found by** JavaScript clients on 30 real nodes. In 2 of 10 runs, the median stayed at 185 ms instead of 100 to 120 ms. One followed a loss of 60% of the near zone's packets. No read missed.

**Probable cause.** A [zone's distance](client-zones.md) is one sample, which holds for 5 minutes, also if a retransmission or a busy process has delayed it. Both clients have that rule.
A second sample after a few seconds would cost every client more probes, and was not built.

**Test.** `TestClientReturnsToTheNearZoneAfterOneSlowProbe` is expected to fail.
