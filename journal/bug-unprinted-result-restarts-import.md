# An import that could not print its result lost its checkpoint

Fixed. An independent test of the clients found it: `test3-clients-unprinted-result-restarts-import`.

**Symptom.** With standard output on a full disk or a closed pipe, the command failed, and its repetition overwrote later writes.

**Cause and fix.** The error of printing became the exit code, after the checkpoint was removed. The result now goes to standard error instead, with exit code 0.
Keeping the checkpoint until after printing was tried first, and did not cover an import without one.

**Test.** `TestImportAndRestoreSucceedIfTheirOutputFails`.
