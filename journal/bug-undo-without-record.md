# An undo with only later writes saved no record

Two thieves overwrote one key. The first undo listed it as `later_write`, and the second stored the first thief's value with exit code 0. It was found by an independent test of jobs.

**Cause.** The record was saved only for the outcomes `superseded` and `unchanged`, and its failure counted only for the first.

**Fix.** Every undo but a dry run saves [its record](bug-undo-record-needs-old-files.md) before it writes, and is complete only if that has succeeded.

**Cost.** Every undo that selects a change needs write access to the archive for exit code 0. It still restores the keys without it.

**Test.** `TestUndoWithOnlyLaterWritesSavesItsRecord`.

**Rejected by reasoning.** Adding `later_write` to the list would leave out `conflict`, `gap` and `unknown_value`.
