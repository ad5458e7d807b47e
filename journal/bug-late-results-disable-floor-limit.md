# A brief jump of the clocks stopped all writes

**Found by** an independent test of the core (`late-results-disable-floor-limit`). Two fixes met: [the floor's catch-up](bug-write-id-floor-lag.md) and [results of old IDs](bug-old-write-id-outcome.md).

**Symptom.** After 16,384 writes from a clock that was 4 minutes behind, two of three nodes' clocks were an hour ahead for 4 s. Every later write got 410.

**Cause.** The result of an old ID is stored 19 minutes after that ID's time. Such results counted as proof that the floor lags, and let it jump into the future.

**Fix.** Only results over 43 minutes above the floor prove that. From 24 minutes on, they count once half of the shard's results are in use, with their time less 19 minutes.

**Cost.** After an outage of under 24 minutes, a shard keeps up to half of its result limit for longer.

**Test.** `TestLateResultsDoNotRaiseTheCatchUpFloorAboveTheirIDs`.
