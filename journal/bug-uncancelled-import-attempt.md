# A refused import attempt overwrote a write after its retry

**Found by** an independent test of the write fixes: `check-writes-refused-import-attempt-overwrites-write`.

**Symptom.** A proxy resent a delayed `POST /v1/import`, and the copy got 429. The program retried without `cancel`, as earlier documents allowed. The first copy then overwrote a later write.

**Cause.** No shard had seen the refused attempt, so it opened a new run.

**Fix.** A shard records the latest ID time for each digest of a token and a first entry, and refuses an earlier ID. Both IDs come from one client's clock.
Comparing the ID with the times of writes, or with its arrival, would refuse every import of a client with a slow clock, and miss those of a fast one.

**Cost.** One more result in each shard of a request without `run`. Of two such requests with one first entry that arrive out of order, one gets 409.

**Limit.** An attempt that is never repeated or cancelled equals a new import from a slower clock. Its outcome is unknown until its ID expires.

**Tests.** `TestUncancelledImportAttemptCannotOverwriteAWriteAfterItsRetry`, `TestImportAttemptIsRefusedAfterALaterOneOfTheSameRequest`.
