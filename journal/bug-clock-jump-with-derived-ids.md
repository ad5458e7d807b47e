# A brief jump of the clocks during writes without an ID stopped all writes

Fixed in part. Found by an independent test of the core: `clock-jump-with-plain-writes-stops-shard`. [The floor's catch-up](bug-write-id-floor-lag.md) caused it.

**Symptom.** All clocks were a year ahead for 40 s, during 9,000 such writes. Every later write got 410, and `status --check` exited with 0.

**Cause.** Derived IDs and key markers counted as independent proof that the floor lags, although their times come from the same clocks.

**Fix.** While a shard has space, only a client's ID is proof, and the floor follows no forward step that the leader's process has observed. Once 3/8 of the result limit is far above the floor, any results suffice.
A floor can therefore still pass the present: if the clocks stay wrong for that many writes, or for hours, or if the nodes start with the same wrong time as their clients.
Lowering it would let an ID whose result was evicted take effect again. `status --check` reports such a shard.

**Cost.** After an outage, a shard with only such writes keeps up to 3/8 of its result limit for longer.

**Tests.** `TestWritesDuringAClockJumpKeepTheFloorInThePast` and `TestFloorCatchesUpBeforeWritesWithoutAnIDFillTheShard`. `TestWritesResumeAfterAClockJumpThatFilledAShard` is an expected failure.
A test of the fix needed 26,000 writes for that, with a `memory_limit` of 128 MiB (`future-floor-passes-status-check`).
