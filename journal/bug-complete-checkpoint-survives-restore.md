# After a restore had undone an import, its checkpoint still passed as complete

Fixed. Found by an independent test of the clients: `test2-clients-complete-checkpoint-survives-restore`.

**Symptom and cause.** An import with rejected lines keeps its checkpoint. The same command asked no shard, so after a restore it stored nothing, and exited with 0.

**Fix.** It compares each shard's generation with that of the checkpoint, and refuses a difference.

**Cost.** Two commits in each shard. It also refuses after a restore that changed no key.

**Test.** `TestCompleteCheckpointIsRefusedAfterARestore`.
