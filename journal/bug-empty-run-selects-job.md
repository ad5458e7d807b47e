# The empty run of a repeated import decides later commands

An independent test of [the selection by digest](bug-job-matched-too-early.md) showed this regression of 8b13b59b. It is open.

**How it showed.** The repetition of an import starts a run of its own, and aborts it once it has read the file. If it is interrupted before that, or its aborts are lost, that run stays open.

- A corrected file with the same size and the same first and last 64 KiB resumes it. The first job's stores count as later writes, so the correction is skipped, with exit code 0.
- After `import abort` of that run, the open job is refused as aborted. The refusal advises `--job`, which overwrites later writes.

**Cause.** `openJob` selects a run without a digest by the file's sample alone.

**Why it is open.** Reverting the commit restores a lost write with the same kind of file, and this would be the fourth patch of the selection. The sample should go: a file could be hashed before a run is selected, if the start's position is recorded separately. That is untested.

**Tests.** `TestEmptyRunOfARepetitionHidesNoCorrection` and `TestAbortedEmptyRunBlocksNoOpenJob` are expected failures.
