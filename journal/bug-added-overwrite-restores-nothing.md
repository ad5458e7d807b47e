# A restore that added `--overwrite` restored nothing

Fixed. An independent test of [the jobs](jobs.md) showed this regression, which no release had.

**How it showed.** A restore without `--overwrite` lost its last commit. After a wrong PUT, the same restore with `--overwrite` exited with 0, and kept the wrong value.

**Cause.** The added flag counted as a repetition until the phase was `RestoreEnded`, although it may also ask for a new job.

**Fix.** From the last stored key until the recorded end, the command is refused, and names both ways: without the flag it completes the restore, and with `--job` it starts another.
The commit that renamed a run to record the added flag is deleted, in the command and in the node.

**Rejected.** Making it a new job once every shard is open would erase the writes since a restore that was killed just before its end.

**Test.** `TestAddedOverwriteIsRefusedUntilTheRestoreHasEnded`. The script `repetition_starts_new_job --added-overwrite` expected exit code 0 from that step, and is [adapted](adapted-scripts/repetition_starts_new_job.patch).
