# The part of a new import succeeded as a duplicate

**Found by** the simulator's race of divided imports, as a lead, and by an independent test of backups and imports.

**Symptom.** The last part of an import printed its result, and its `complete` request was delayed. A part of the next import started, and read until that request had arrived. It skipped the keys that had changed since the earlier import started, and exited with 0.
It did not count for its own import, whose start then remained for a third one.

**Cause.** Completion made every reading run a duplicate. One that reported its input before the completion was refused instead.

**Fix.** The system shard refuses a run that started after the last `prepare`, whenever it reports that input. Taking it as a new import was rejected: a duplicate that starts just before the result would overwrite later writes.

**Cost.** Such a duplicate exits with 1. A run stores one more field, in format version 6.

**Tests.** `TestPartThatStartsBetweenTheLastResultAndItsCompletionIsRefused` and `TestRunThatStartsAfterTheLastPrepareIsNoDuplicate`.
