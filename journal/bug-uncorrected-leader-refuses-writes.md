# A leader with an outdated time refused valid write IDs

Fixed. A regression of [the leader's checks of time](bug-resumed-node-keeps-old-time.md), never released. Found by CI, in `TestValueOfAnUnansweredProposalStaysUntilItsWriteIsSettled`,
and by an independent test of clocks: `uncorrected_leader_refuses_writes`.

**Symptom.** All clocks are 5 minutes fast, and two of three are corrected. The third node's shards gave 504 for 89 to 117 s. A proposal that arrived 3 minutes late was refused too.

**Cause.** The leader refused every ID that was old by its time, but not marked as old. Its own clock had not moved, and only a peer's growing lead starts a measurement, so it kept that time for up to 3 minutes.

**Fix.**

1. Such a write needs only a longer retention, so the leader sets `IsIDOld` itself.
2. Each disagreement with a coordinator requests a measurement. It starts within 1 s, but at least 5 s after the last.

The leader still refuses an expired token, and two kinds of old IDs. A derived ID's time limits the search for identical requests, so an old one could miss its copy.
An ID over 22 minutes old would need `RetainedUntil`, by which a leader with a wrong time would delay the shard's evictions.

**Cost.** Until it has measured, the leader stores late results, which may take only half of the table. While a coordinator disagrees, it measures every 5 s.

**Tests.** `TestUncorrectedLeaderSavesACurrentWriteID`, `TestUncorrectedLeaderSavesAWriteWithoutAnID` and `TestLateProposalKeepsItsResultFor15Minutes`.
