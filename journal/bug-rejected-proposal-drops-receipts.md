# A rejected proposal dropped the receipts of other writes

**Found by** a reading of the code, and confirmed in the simulator. It was not reproduced with real processes. A holder restarted from an
old disk and did not refill, so a value listed a copy that did not exist. No value was lost, but it had fewer copies than the cluster reported.

**Cause.** Every proposal carries all uncommitted receipts that its node has for the shard, and any result removed them from that list.
But a member sends `StatusDiskFull` and `StatusRestoring` without appending the command. A concurrent write that had stored its copies and not yet
proposed then committed its reference without receipts. Until a later receipt of that holder committed, a disk without the copy passed the comparison.

**Fix.** The receipts stay after a status that does not imply a commit, in direct and in relayed proposals.

Later, each operation came to own its receipts, which removed that list ([copies.md](copies.md#who-owns-a-copy-sequence)).

**Cost.** The next proposal repeats those receipts, as it does after a timeout.

**Test.** `TestCopySequencesOfARejectedProposalAreCommittedWithTheirReference` in `internal/sim`.
