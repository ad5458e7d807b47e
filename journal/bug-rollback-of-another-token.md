# A rollback of another token's import exited with 0

Fixed. An independent test of repeated commands saw it once.

**Cause.** A complete [job](jobs.md) fails if a later import may have changed its result, but a token saw only its own runs. So the command printed "already complete", and exited with 0.

**Fix.** A token [sees the jobs that share its keys](jobs.md#the-jobs-of-other-tokens), and those count too.

**Cost.** For a token without a prefix, any publisher's later import makes the repetition of a complete job exit with 1.

**Tests.** `TestRollbackOfAnotherTokensImportIsNoRepetition` and `TestTokenSeesOnlyTheJobsThatShareItsKeysAndCannotEndThem`.
