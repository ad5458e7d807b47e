# Repeated writes without an ID stopped the relocation of their page

Fixed. Found by an independent test of the core: `test2-core-identical-writes-starve-swaps`, also with `--offboard`. [An earlier fix](bug-identical-write-keeps-lost-copies.md) caused it.

**Symptom.** A job published 100 unchanged values in a loop. `relocation start --wait` and `offboard` timed out, and the copies of each attempt filled the disks.

**Cause.** An identical write replaces its key's copies at the same version. A swap removes records from `recent` by version, so the write raised the page's revision, which rejected the swap.
That was limited for each key, but a page has about 100.

**Fix.** A swap lists the references that it merged, and any other record stays in `recent`, as after an ordinary write. A repair compares the reference too.
Only a value of up to 128 bytes that replaces a reference still raises the revision, which needs disks that were full. A marker in each record was rejected, because pages use the same encoding.

**Cost.** Up to 9 bytes in a swap for each reference that it flushes.

**Tests.** `TestIdenticalWritesDoNotStarveRelocation` in the simulator, and `TestSwapKeepsTheCopiesThatAnIdenticalRequestStoredAfterItsView`.
