# An election after a backward clock step delays the periodic scan

Open. **Found by** the review of [recorded cutoffs](recorded-cutoffs.md#the-periodic-scan), and reproduced by an independent test.

**Symptom.** No group rotates, the period is 4 minutes, and the clocks go back by 80 s. If the leader changes 77 s later, 129 of 2,400 values have not moved after one period.
In 14 other combinations of the step and the time of the election, all had moved. That case is marginal, and shows on half of the random streams. The test steps back by 100 s, which leaves 379 to 549 values on each of 10 streams. No verdict depends on the scan.

**Cause.** Only the leader remembers that a placement time was in the future. Once that time has passed, the next leader takes the page for the newest, and first moves the others again.

**Why it is open.** A rotation ends it, because epochs then order the pages. A fix without one would have to commit which pages had such a time, or the position of the scan.

**Test.** `TestPeriodicRelocationKeepsItsPeriodAfterAClockStepAndAnElection` is an expected failure.
