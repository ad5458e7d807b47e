# A saved write resolved as failed after a restore

Fixed. Found by an independent test of the core: `core/saved_write_fails_after_restore`, also with `--shard`.

**Symptom.** A write whose ID was 4 minutes ahead was backed up and restored. It resolved as `failed`, or took effect again. An operator's slow clock had the same effect on correct writers.

**Cause.** The restore drops the write results, and expired only the IDs before the earlier of the operator's and the cluster's time.

**Fix.** A backup records the newest time in any write's ID. A restore into another cluster or a reset shard waits for that time, and expires IDs by the cluster time at which its generation was committed.
A floor in the future would refuse every correct writer instead. Carrying the results in the backup fails because a result has only the hash of its key mixed into its ID, so its new shard is unknown.

The ID that a node derives for a request without one is up to a minute ahead. Waiting for it delayed ordinary restores, so it resolves as `expired` instead.

**Cost.** A backup that is only minutes old may wait, at most 5 minutes, before anything is closed. A backup of an earlier release lacks the time, and waits if it is under 10 minutes old.

**Tests.** `TestRestoreExpiresTheIDOfEverySavedWrite` and `TestRestoreDoesNotWaitForADerivedID`.
