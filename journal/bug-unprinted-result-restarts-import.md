# An import that could not print its result lost its checkpoint

Fixed. An independent test of the clients found it: `test3-clients-unprinted-result-restarts-import`.

**Symptom.** With standard output on a full disk or a closed pipe, the command failed, and its repetition overwrote later writes.

**Cause and fix.** It removed the checkpoint before printing. It now does so afterwards, at no cost.

**Test.** `TestImportThatCannotPrintItsResultKeepsItsCheckpoint`.
