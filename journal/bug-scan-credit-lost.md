# The periodic scan of an idle shard was slower than its period

Fixed. **Found by** a test of the scan [after clock steps](recorded-cutoffs.md#the-periodic-scan). It failed by the same amount for every step, and then also with no step.

**Symptom.** With 477 pages and a period of 4 minutes, 220 to 235 of 2,400 values had not moved after one period.

**Cause.** An idle leader scans once a second, and the credit was capped at the rate of one second. At 2.65 pages a second, each scan spent 2, and the cap dropped the remainder.

**Fix.** The cap is one page higher.

**Test.** `TestPeriodicRelocationCoversAllDataWithinAPeriodAfterAClockStep`, in its cases with `scanDuration`.
