# Slow links blocked the restore of a shard with large values

Fixed. Found by an independent test of the reset: `check-salvage-slow-link-blocks-restore`.

**Symptom.** At 50 Mbit/s, `backup restore --shard` timed out, and did not open a shard whose kept state had adjacent values of 1 MiB.

**Cause.** One step had 3 s to send 16 copies of 4 MiB, and the client started a competing attempt after 1 s.

**Fix.** A step ends at 1 MiB, has the timeout of an import, and is not hedged.

**Cost.** More steps for large values. A node that hangs delays a step until the attempt's timeout.

**Test.** `TestResetRenewsLargeValuesOverSlowLinks`.
