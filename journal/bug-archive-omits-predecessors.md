# A follower from before `cluster succeed` never recorded the predecessors

Fixed. It was found by an independent test of the operator's commands: `archive_omits_predecessors`.

**Symptom.** B succeeded A, and C was restored from B's archive. C did not succeed A, so A's clients got 421 there.

**Cause.** Every base copied the predecessors that the follower had read at its start.

**Fix.** Each base reads them again, which costs one request. Until the first base after `succeed`, the archive lacks them like an earlier backup file, and the next `succeed` must name both clusters.

**Test.** `TestBaseAfterASuccessionHasThePredecessors`.
