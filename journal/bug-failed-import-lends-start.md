# A new divided import took the start of a failed one

Fixed. Found by an independent test of [import runs](bug-import-undoes-later-write.md), whose fix caused it.

**Symptom.** Both parts exited with 0, and skipped keys that were written before they started.

**Causes and fixes.** A part that one shard had refused for good stayed open in the others, so the command now closes it everywhere. A missing file left a run without input,
so the command checked that the file exists. A later test of the clients got past that check with gzip input and with a directory
(`test2-clients-refused-gzip-part-lends-start`). A new part now ends its run after any failure to start reading. [One variant](bug-import-part-joins-other-input.md) was fixed later.

**Test.** `TestNewImportTakesNoStartFromAFailedOne`.
