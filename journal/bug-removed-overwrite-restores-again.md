# A restore that was completed without `--overwrite` ran again

`backup restore --overwrite` was killed, and completed without the flag. A repetition of the first command then erased a later write, with exit code 0. It was found by an independent test of jobs.

**Cause.** The record had only the flag of the last command, so the repetition seemed to add it.

**Fix.** The flag belongs to the job: each run inherits it from the job's previous run. It gives a command without the flag no permission to overwrite.

**Cost.** None.

**Test.** `TestRestoreKeepsOverwriteAfterACompletionWithoutIt`, and "same file after a completion without --overwrite" in `TestSecondCommandIsTheSameJobOrANewOneOrRefused`.

**Rejected by reasoning.** Refusing the command without the flag would add a refusal where both meanings have one result.
