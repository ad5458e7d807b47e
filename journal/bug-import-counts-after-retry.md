# An import's counts omitted a failed attempt

KB22, reasoned in [import.md](import.md). After a lost response, an import or a restore reported too few created and overwritten keys, because the retry found the new values.

A shard now sums the counts of each run's swaps, and the client reads them before it closes the run. That first fix missed restores, which have no run, and plain HTTP retries.
So a shard also records each attempt's counts, and moves them to the attempt that cancels it. That costs one more result for each attempt and shard.

`TestImportRetryKeepsLaterWritesAndCountsItsFirstAttempt` and `TestRestoreRetryCountsItsFirstAttempt` show it.
