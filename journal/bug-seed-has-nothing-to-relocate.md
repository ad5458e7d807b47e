# A few seeds fail the coverage check because they store no object

Fixed. A false alarm of the simulator, not a fault of the store. **Found by** a search of seeds at 354a9cb: 1000000007295, 1000000008902, 1000000009068 and 1000000010036.

**Symptom.** "The fault phase is below the minimum coverage", with no flush and no relocation in 180 s.

**Cause.** Each of these seeds has 8 or 9 nodes and 64 KiB for `recent`. All values stay fresh, and no node ever syncs a copy, so the required relocation cannot occur.
With that check bypassed in a scratch build of 0941ead, all four pass every other check.

**Fix.** If a run reaches that limit with all other coverage, no flush and no object on any disk, its fault phase repeats once, with a value size that is stored as an object.
It must then relocate. Only runs that failed change, and all four seeds pass. Another workload from the start would change existing seeds, and an exemption would weaken the check.

**Test.** `TestSeedWithoutObjectsCoversARelocation`.
