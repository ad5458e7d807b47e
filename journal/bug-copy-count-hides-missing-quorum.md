# The reason that `ok-to-stop` gave depended on the latest write

**Found by** repeated runs of `TestRollingRestartMissesNoRead` on a busy machine, of which 3 of 19 failed.

**Symptom.** With one of five nodes down, the refusal said that an object may have only 2 of 5 copies, and omitted that a group would lose its quorum.

**Cause.** A write on slow nodes can end with 3 copies, and the copy counts were checked first. Both refusals were right, but the first ends with a repair, and hid the lasting one.

**Fix.** The quorums are checked before the copy counts. The same stops are refused, and that test is unchanged.

**Test.** `TestMissingQuorumIsReportedBeforeTheCopyCount` in `internal/cli/manage`.
