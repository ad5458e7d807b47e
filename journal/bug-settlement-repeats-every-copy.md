# On saturated processors, settlements kept repeating their copies

**Found by** a run of `overload` with 32 nodes on one core, whose preload never ended. 16 concurrent writers saved 2,293 values in 90 s, and at the end about 10 a second.
In [a read overload](bug-overload-collapse.md), 6 writes a second caused 1,852 copy requests a second, where 100 would do. They were the most frequent message.

**Cause.** The puts of a batch are outside the repeat budget, and give no latency sample. A batch waits for a processor at several steps, so all of its holders were late.
Each round then sent every copy again, and to ten spares, which sustained the congestion.

**Fix.** A round of a batched put lasts 12 queue delays longer, up to 1.2 s. That preload then took 34 s, in one run.

**Cost.** During congestion, maintenance and imports wait up to 1.2 s longer for a blocked holder.

**Test.** `TestSettlementOnCongestedNodesSendsEachCopyOnce` in `internal/sim`: 15.5 requests for each value, against 24.2.
