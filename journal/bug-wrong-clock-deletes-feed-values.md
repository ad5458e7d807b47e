# One wrong clock deleted the feed's values

Fixed. Found by an independent test with wrong clocks: of 4 nodes, one was down, and another restarted with a clock 2 hours ahead or behind. A cursor of 31 s then expired.

**Cause.** That node could not measure the cluster time, but led shards. The queue of superseded values used its wall clock, both to skip old values and to date a batch.

**Fix.** Only a measured time ends a retention. A batch that is written without one has no date, and counts from the first measurement of the process that holds it.

Such a batch still stores the unverified time, with a mark. A reader of this fix noticed that after a rollback, the previous release would have taken a time of zero as expired (`TestUnmeasuredNodeStoresNoBatchThatIsDueAfterARollback`).

**Cost.** Such values stay longer, by the time until that measurement, and by one more retention after a restart.

**Test.** `TestOneWrongClockDeletesNoValueOfTheFeed`.

**A related bug.** The same test found `complete_until` up to 0.45 s after a write that the response lacked, because a node uses its own clock within 0.5 s of the cluster time.
The reader now takes the earlier of its clock and its measurement, and subtracts 0.5 s from the time of a change. Subtracting it always would have dated an archive's base before its last keys. [The error of the measurement](bug-measurement-advances-complete-until.md) remained. Test: `TestCompleteUntilOmitsTheLeadOfTheReadersClock`.
