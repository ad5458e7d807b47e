# A rollback of another token's import exits with 0

Open. An independent test of repeated commands saw it once, and `TestRollbackOfAnotherTokensImportIsNoRepetition` shows it.

A complete [job](jobs.md) fails if a later import may have changed its result, but a token sees only its own runs. So the command prints "already complete, so nothing was changed", and exits with 0.

No fix was built. A run does not record its keys, so counting those of all tokens would fail the retries of every publisher whenever any other imports.
