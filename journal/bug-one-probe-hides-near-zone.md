# One slow probe keeps a client in a far zone

**Fixed. Found by** JavaScript clients on 30 real nodes. In 2 of 10 runs, the median stayed at 185 ms instead of 100 to 120 ms. One followed a loss of 60% of the near zone's packets. No read missed.

**Probable cause.** A [zone's distance](client-zones.md) was one sample, which held for 5 minutes, also if a retransmission or a busy process had delayed it.

**Fix.** In both clients it is the lesser of the last two samples, and a first sample of over 10 ms is repeated after 10 s. That costs a client two more requests for each such zone, once.
A zone that has become more distant counts so only after 10 minutes. The real nodes were not run again.

**Test.** `TestClientReturnsToTheNearZoneAfterOneSlowProbe` was an expected failure.
