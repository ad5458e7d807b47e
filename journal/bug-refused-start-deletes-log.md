# A refused start deleted the damaged log

**Found by** reading the code of [the check for lost batches](bug-damaged-log-opens-silently.md). A storage test confirmed it.

**Symptom.** After a start had refused a truncated log, such as from an incomplete copy, putting the complete log back did not help. A second start never served the incomplete state.

**Cause.** The check followed Pebble's open, which flushes what it can replay, marks the logs as obsolete and deletes them.

**Fix.** The check first runs on a read-only open. The cost is that each start replays its logs twice, which was not measured.

**Test.** `TestRefusedDirectoryOpensOnceItsLogIsRestored` in `internal/server/storage`.
