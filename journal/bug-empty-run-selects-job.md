# The empty run of a repeated import decided later commands

Fixed. An independent test of [the selection by digest](bug-job-matched-too-early.md) showed this regression, which no release had.

**How it showed.** The repetition of an import started a run of its own, and aborted it once it had read the file. If it was interrupted before that, the run stayed open.
A corrected file with the same size and both ends resumed it, and skipped its corrections with exit code 0. After `import abort` of that run, the open job was refused.

**Cause.** A sample of the file selected a run without a digest. A checkpoint without a digest did the same with the first 4 KiB.

**Fix.** [The selection was rebuilt](jobs.md#what-identifies-a-job). A sample only proves that two files differ. A repetition with the unmodified file starts no second run, and a possible copy is refused.

**Cost.** One more listing of the runs. A copy of a large file whose first command ended while it read needs `--same-input`, also with a checkpoint.

**Tests.** `TestSecondCommandIsTheSameJobOrANewOneOrRefused` and `TestCheckpointOfAnUnreadFileLendsNoStartToACorrection`. The first replaces two expected failures, which killed the repetition at an abort that it no longer sends.
