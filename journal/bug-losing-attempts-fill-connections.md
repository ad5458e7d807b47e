# Behind a load balancer, one blocked node failed a busy client's reads

**Found by** an independent test of the clients (`lost-attempts-fill-proxy-connections`). At 1,000 reads/s through nginx, with 1 of 10 nodes blocked, 5,619 of 15,000 reads missed 2 s.

**Cause.** The Go client allows 256 attempts at one URL. A losing attempt kept its slot until its deadline, so those at the blocked node took them all.

**Fix.** An attempt that finds no free slot ends those whose calls have an answer. Attempts of calls that timed out keep theirs, so that an overload causes no more connections than before.

**Cost.** A new connection for each ended attempt.

**Test.** `TestLosingAttemptsLeaveConnectionsForOtherCalls`.
