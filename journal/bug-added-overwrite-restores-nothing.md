# A restore that adds `--overwrite` can restore nothing

An independent test of [the jobs](jobs.md) showed this. It is open, and baf784b5 exits with 1 instead.

**How it showed.** A restore without `--overwrite` lost its last commit. After a wrong PUT, the same restore with `--overwrite` exited with 0, said that later writes are kept, and kept the wrong value.

**Cause.** `newLastRestore` takes the added flag for a repetition until the phase is `RestoreEnded`, and `Complete` objects only to later imports. The intent is ambiguous, so exit code 1 would be safe.

**Test.** `TestAddedOverwriteRestoresAfterAnUnrecordedEnd` is an expected failure.
