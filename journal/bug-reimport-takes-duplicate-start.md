# `--reimport` took the start of an earlier import's duplicate part

**Found by** the simulator's race of divided imports.

**Symptom.** The last part of an import could not close its run, and a duplicate part was still reading. The next import, with `--reimport`, skipped keys that had changed before its start, and succeeded.

**Cause.** Only a completed import marked [its reading duplicates](bug-late-part-revives-old-start.md). After `--reimport` had ended it, the duplicate joined the new one.

**Fix.** A shard notes the runs that are reading when the last part is prepared, and leaves those in the import that `--reimport` ends. Marking every reading run would include the new parts.
A duplicate that starts after that is the first part of the new import.

More seeds gave two further causes of that symptom:

| Cause | Fix |
|---|---|
| The earlier import was completed while the new parts were reading, so they counted as its duplicates. | A run records `--reimport`. Without that flag, it cannot be distinguished from a duplicate. |
| A duplicate failed after only some shards had learned its input, and left its start in the others. | Closing a run also checks whether its import has ended. |

**Cost.** None.

**Tests.** `TestDuplicateOfAPreparedImportLendsNoStartToAReimport`, `TestCompletedImportLendsNoStartToAReimport` and `TestLaterWritesWinOverDividedImports`.

## A stopped part of the reimport

A randomized test with real nodes found the reverse. A part with `--reimport` stopped while reading, and a delayed `prepare` of the earlier import assumed its input. Ending that import closed the run, so its repetition overwrote later writes.
The end of an import now leaves out each reading run whose `--reimport` names it (`TestStoppedReimportKeepsItsStartAfterADelayedCommandOfTheEarlierImport`).
