# A delayed action undid later ones

**Found by** the independent test of the access tools (`access/revoked_token_returns`). A paused node resumed, served an abandoned `token create`, and the revoked token wrote again. A pause, a drain and an addition could be delayed in the same way.

**Cause.** No action had an age or an order, and a creation did not look at tombstones.

**Fix.** A hash with a tombstone is refused. Each attempt carries a ticket with the catalog version and the cluster time from before it was sent. Each action commits a record for its subjects (node, address, holder, shard, pause, relocation), even if it changes nothing, and is refused if one is newer than its ticket, or after 30 s. `recover-without` has no system shard, so only the time limits it.
Without the header, a node dates a request by its arrival, and for 2 s after a pause of its process by the start of that pause.
An action ID was rejected: it stops a repetition, but not an abandoned request that was never served. One subject for all actions would let any administrator starve the others.
It costs one more request for each action, and a small catalog record for each subject.

**Test.** `TestRepeatedActionUndoesNoLaterAction`, `TestActionWithoutTicketInTheSocketOfAPausedNodeUndoesNoLaterAction`.
