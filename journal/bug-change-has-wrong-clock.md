# A change had the time of a leader's wrong clock

Fixed. Found by an independent review of the change feed, and reproduced in the simulator.

**Symptom and cause.** With one of five nodes down and two wrong clocks, a node that restarts cannot measure the cluster time, but can lead a shard. Its changes had its own clock's time, which was wrong by an hour in the test.
`backup undo --since` and `backup restore --time` select changes by that time.

**Fix.** The proposer sets the time, and a leader replaces it only if it has measured the cluster time. If neither has, see [Time bounds](time-bounds.md).

**Cost.** 8 bytes in each proposal of a write.

**Test.** `TestChangeHasTheClusterTimeUnderALeaderWithAWrongClock`.
