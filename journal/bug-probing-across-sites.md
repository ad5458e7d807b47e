# Probing by packet loss finds a group that spans sites

**Fixed. Found by** the measurements of [reads across sites](distance.md#probing), which caused it. No release has it.

**Cause.** Each site has its own member for a slot, so a timed read tests a ninth of a group of 27 for each slot, at three sites at once. A leader noticed an
attacker who blocks nodes, but not one who makes them lose 15% of their packets, because that looked like a lossy network. That attacker found 15 to 19 members in 45 s.

**Fix.** [Barriers now supply the evidence](probing-across-sites.md), and count single losses within a site. The same attacker finds 6 to 9. [Probing by delay](bug-probing-by-delay.md) remains, as in one data center.

**Tests.** `TestGroupAcrossSitesRotatesBeforeProbingFindsAMajority` and `TestProbingOfTheNearestMajorityFindsFewMembers` in `internal/lab/probing`.
