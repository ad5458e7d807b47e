# A repeated part with `--reimport` overwrote acknowledged writes

**Found by** an independent test of the import fixes, before the flag was released.

**Symptom.** The last part of a reimport lost the response to `prepare`. Its repetition started another import, and overwrote the writes in between. So did a duplicate that started between `prepare` and `complete`.

**Cause.** The flag ended any prepared import of the input, including the one that its own command line had started.

**Fix.** The refusal reports an import ID, and `--reimport ID` ends only that import. Each shard checks the ID, so a delayed command ends no later import either.

**Cost.** The operator must copy the ID. A shard stores up to 9 bytes for each prepared run.

**Tests.** `TestRepeatedReimportKeepsLaterWrites` and `TestDelayedCommandEndsNoLaterPreparedImport`. `TestLaterWritesWinOverDividedImports` missed it by dropping the flag after the first process, and now keeps it.
