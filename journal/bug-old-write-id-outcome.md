# The outcome of a write with an old ID expired at once

**Found by** the independent test of the clients: `clients/outcome_expires_for_old_write_id` (KB74, and the first half of KB94).

**Symptom.** A write whose ID was 18 min 50 s old was saved, and resolved as `expired` 20 s later.

**Cause.** Results expire by the time in their ID.

**Fix.** The coordinator marks an ID that is over 3 minutes old, and the shard stores its result 19 minutes later. Refusing such IDs would have shortened the time for repeating a write that never arrived.
A client that is away for over 15 minutes can still get `expired`, which is true: bounded memory cannot keep every result.
The same holds for an ID that is resolved as `failed`, which the first fix missed (`check-writes-failed-old-id-expires-at-once`).

**Cost.** Such a result lasts up to twice as long, so it is refused with `shard-full` once such results take half of the limit. At first [every result counted](bug-resolve-refused-in-half-full-shard.md).

**Tests.** `TestResultOfOldWriteIDLastsFifteenMinutes` and `TestOldWriteIDStaysFailedForFifteenMinutesAfterItsResolution` in the simulator.
