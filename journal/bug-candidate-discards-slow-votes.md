# On slow disks, a candidate discarded the votes that it was about to get

**Found by** a trace of `disks/kb53_large_write_fails_on_slow_disks --delay-ms=1500` (KB53).

**Symptom.** After a rotation, a new group went through four terms in 17 s, and committed nothing. In the simulator, 14 of 16 seeds failed a write, needed further terms or did not rotate.

**Cause.** The delay before a candidate's next campaign started with the campaign. Its vote requests leave only after its own sync, which used most of that delay up.
It then campaigned again while the voters were still syncing, and Raft ignores their votes in that state.

**Fix.** When the requests leave, the candidate waits for at least twice its estimate of a sync. On fast disks, the existing delay is longer than that.

**Cost.** On slow disks, a split vote is repeated up to 4 s after the requests. The estimate stops at 2 s, so voters that need over 4 s can still be too late.

**Test.** `TestCandidateWaitsForTheSyncsOfItsVoters`: all 16 seeds now commit in the first term.
