# The reset of a shard undid a completed restore

Fixed. Found by an independent test of client histories: `check-history-reset-keeps-stale-state restore`.

**Symptom.** Members that were down during `backup restore --delete-extra-keys` were the only survivors of their shard. `backup restore --shard` exited with 0, and the values that the first restore had replaced returned.

**Cause.** The reset compared the surviving state only with the backup's version counter.

**Fix.** The catalog records the last run that stored every key, and the last that also deleted the others. A state from before the end of the second is not kept.
One from before the end of the first keeps only the keys that the backup lacks. An aborted or undone run records nothing.

**Cost.** Two fields in the catalog's record.

**Tests.** `TestResetDoesNotUndoACompletedRestore`, and its counterpart `TestResetKeepsWritesAfterACompletedRestore`.
