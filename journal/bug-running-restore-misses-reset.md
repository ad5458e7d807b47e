# A restore recorded that it had stored every key after a reset had discarded some

**Found by** an independent test of backups and imports.

**Symptom.** A restore of all shards had finished one shard, which was then lost and restored alone, to a state from before the restore. The first command failed while opening the shards.
Its repetition only opened them, and exited with 0. That shard had its old data.

**Cause.** The reset left the run valid, so it committed the phase that says that every key is stored.

**Fix.** Before that phase, the commit of a reset also changes the run's ID. The run's next phase gets 412, and its repetition imports every shard.

**Elsewhere.** `backup create` compares each shard's generation after its scan. `abort-restore` claims no content, and an export only a state of each key from its duration. [Imports had the mistake](bug-import-succeeds-after-reset.md).

**Cost.** None.

**Test.** `TestResetStopsARestoreThatHasNotStoredEveryKey`.
