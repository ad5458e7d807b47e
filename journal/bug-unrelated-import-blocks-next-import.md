# A part of another file makes the next import of a file need `--reimport`

**Found by** an independent check of [the fix for delayed completions](bug-delayed-completion-drops-start.md), which caused it.

**Symptom.** A part of another file with the same N opens its run between the last `prepare` and the last `complete` of an import, and reports its first 4 KiB after that.
Both imports succeed. Every later part of the first file exits with 1, and says falsely that not each part has reported its success. No data is lost.

**Cause.** `recordClosedPart` keeps the refusing record for a run that is only assumed to have the input. Nothing deletes it when that run reports another input.

**Open.** No fix was tried. The earlier fix stays, because its bug lost writes, and this one is an explicit refusal.
An untested idea: `openRun` deletes the record once each late run has reported another head or digest, unless a run was refused or abandoned. That needs no new field.

**Test.** `TestLatePartOfAnotherFileDoesNotBlockTheNextImport` is expected to fail.
