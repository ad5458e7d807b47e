# A drain could leave one copy

**Found by** an independent test of the deletion of copies, on six real processes.

**Symptom.** Three nodes were drained within an epoch after two of the other three had returned from an absence. References then listed one holder, and the loss of its disk lost their keys.

**Cause.** A repair dropped the draining and absent holders once the others reached the target count. Absences lower that target, here to 1.
Substitutes were compared only by their counts, so one that suited another value of the page could also replace a value's only holder in a second zone.

**Fix.** One rule, `HolderSet.MayReplaceHolders`, covers repairs and substitutes: a list omits a holder only if the copies that count would also suffice for a write, in number and in zones.
Every other step that changes a list is a put, which has those bounds already.

**Cost.** A page is rewritten where no substitutes satisfy the rule. The drain waited for the end of the absences before too.

**Tests.** `TestDrainKeepsItsHoldersUntilEnoughOthersHaveCopies` and `TestNoSubstituteReplacesTheOnlyHolderInAnotherZone`.
