# A longer round trip stops rotations and fails writes

Fixed. **Found by** an independent test of the changes for busy links, which delayed all peer traffic of a running cluster, without loss or a limit on its rate. The release had neither bug.

| Round trip | Load | Effect |
|---|---|---|
| 120 to 160 ms | PUTs of 60 KB | 47 of 60 timed out. |
| 40 to 100 ms | 60 PUTs of 3 KB a second | One epoch of 10 s lasted over 44 s, and 33 to 45% of the PUTs were refused. |

**Cause.** [The windows](bulk-window.md) and [the leader's limit on values](write-fan-out.md) took every new delay for a queue. The distances of peers follow a longer route only after about 30 s, and never while all peers are slow.

**Fix.** A write's copies no longer pause. And a delay that every round trip has had for 2 to 4 s, up to 150 ms, no longer counts: a queue empties now and then once its senders yield, and a route does not.
The read limit still counts it, because saturated processors look the same.

Afterwards no epoch lasted over 13 s, and all 77 large PUTs succeeded. Of 3,600 small ones, 68 were refused, all in the first 10 s. A run beside other work on its cores had 390 refusals.

**Tests.** `TestOnlyMaintenanceYieldsToANewDelay` and `TestMaintenanceStopsYieldingToALastingDelay`.
