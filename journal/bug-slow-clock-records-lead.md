# A node's slow clock delayed every later restore of a shard

Fixed. **Found by** an operator seed whose last step timed out, and then by the review of the longer timeout that had been its first answer.

**Symptom.** A node starts with a clock that is 100 s behind, and gets a write before it has measured the cluster time. The catalog then records a lead of 112 s for good, and each reset waits that long.

**Fix.** Such a node tries to measure the cluster time before it commits a lead. If that fails, it records the lead over [a lower bound of that time](bug-fast-clock-hides-lead.md), which is the safe direction. The simulated operator has its earlier timeout again.

**Test.** `TestNodeWithASlowClockRecordsNoLeadForACorrectID`.
