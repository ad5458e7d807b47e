# A refused repetition of a restore left the cluster closed

**Found by** the independent test of the operator's tools: `test2-tools-repeated-restore-leaves-cluster-closed`.

**Symptom.** A key changed just before a restore closed the shards, and the restore was interrupted. Each repetition said "nothing was restored", and every key returned 503.

**Cause.** Only the second comparison reopened the shards, and a repetition fails at the first.

**Fix.** The first comparison reopens them too, if the cluster's record shows that the same job has changed no key. That commit is conditional on the record.
Any other refusal of a closed cluster's content names `abort-restore`.

**Tests.** `TestRepeatedRestoreReopensTheShardsIfAKeyHasChanged` and `TestRefusedRestoreKeepsAPartlyRestoredClusterClosed` in `cmd/shiftkv`.
