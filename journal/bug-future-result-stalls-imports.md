# One result from the far future made each import block its shard

Fixed. Found by an independent test of the core: `future-result-stalls-imports`.

**Symptom and cause.** One write arrived while all clocks were 20 years ahead. The search for an import's later attempts made a lookup for each minute up to the newest result, which then took 1.2 s.

**Fix.** It skips the minutes that have no result.

**Cost.** One more lookup for each other minute.

**Test.** `TestResultFromTheFarFutureDelaysNoImport`.
