# A repeated undo did not save its missing record

An undo with an age could not write to the archive, and advised a repetition. That exited with 0 and saved nothing, so the next undo recreated a forged value with exit code 0. It was found by an independent test of jobs.

**Cause.** The repetition of a complete job has no writer, and was treated as a dry run.

**Fix.** It saves the record like any other undo.

**Cost.** None, because a record that exists is not written again.

**Test.** `TestRepetitionOfACompleteUndoSavesAMissingRecord`.

**Rejected by reasoning.** Leaving the job open would not replace a record that is lost later, and would let the repetition revert the token's later writes.
