# A part of another file makes the next import of a file need `--reimport`

Fixed. **Found by** an independent check of [the fix for delayed completions](bug-delayed-completion-drops-start.md), which caused it.

**Symptom.** A part of another file with the same N opens its run between the last `prepare` and the last `complete` of an import, and reports its first 4 KiB after that.
Both imports succeed. Every later part of the first file exits with 1, and says falsely that not each part has reported its success. No data is lost.
Two loops of plain imports met it after 7 and after 32 imports.

**Cause.** `recordClosedPart` keeps the refusing record for a run that is only assumed to have the input. Nothing deletes it when that run reports another input.

**Fix.** `openRun` deletes the record once each late run has reported another head or digest, unless a run was refused or abandoned.
The first version also deleted it after a late run was aborted or evicted, whose repetition could then overwrite later writes. Closing such a run now keeps the record.

**Cost.** None. A late run that stops before its first 4 KiB still makes the next import need `--reimport`, because its input is unknown.

**Tests.** `TestLatePartOfAnotherFileDoesNotBlockTheNextImport` and `TestLatePartOfAnotherFileKeepsTheRefusalOfAnAbortedRun`.
