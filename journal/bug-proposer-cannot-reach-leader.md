# Writes failed through a node that could not reach the leader

**Found by** an independent test of the core, as a lead. With the leader cut off from a third of 12 nodes, 81 of 568 writes failed, for as long as the fault lasted.

**Cause.** The leader kept its majority, and followers only redirected a proposer to it.

**Fix.** After three unanswered attempts, the proposer asks a follower to forward the proposal. The nonce makes the leader append it once.
A follower forwards only while its leader commits and its own round trips show no congestion, and at most 256 proposals at a time.

**Cost.** Such a write waits for those three attempts. A slow leader may receive one more copy of each later attempt.

**Test.** `TestWriteSucceedsThroughANodeThatCannotReachTheLeader` in `internal/sim`.
