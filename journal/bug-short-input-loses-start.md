# A part whose input failed within 4 KiB lost its start

**Found by** an independent test of divided imports.

**Symptom.** A part read a failed export, or an input that was truncated after a `}` in a value. Its repetition with the whole file overwrote the writes in between.

**Cause.** A short input that ended with a newline or `}` counted as a whole file, so its head digest marked the run as one of another input.

**Fix.** The head digest of an input below 4 KiB is reported only once that input has parsed.

**Cost.** After such a failure, a divided import of another file may need `--earlier-input`.

**Test.** `TestPartWithAShortIncompleteInputKeepsItsStart`.

## An unfinished export

An independent test of backups and imports found the same loss for a part that read the file of a running export. Its first byte is `!` until the end, so the head digests differed.
Such a head is no longer reported, at the same cost (`TestPartThatReadsAnUnfinishedExportKeepsItsStart`).
