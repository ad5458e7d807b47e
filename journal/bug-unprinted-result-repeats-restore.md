# A restore that could not print its result was repeated

Fixed. An independent test of the clients found it: `test3-clients-unprinted-result-repeats-restore`.

**Symptom.** With standard output on a full disk, a complete restore exited with 1. Its repetition erased the writes since.

**Cause and fix.** The error of printing became the exit code. Both kinds of restore and `abort-restore` now print to standard error instead, and exit with 0, [as `put` does](bug-write-command-output.md).

**Test.** `TestImportAndRestoreSucceedIfTheirOutputFails`.
