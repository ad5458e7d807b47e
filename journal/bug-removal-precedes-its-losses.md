# `node remove --lost-shard` was irreversible before any loss was listed

Fixed. An independent test of resets found both causes by reading. `reset_loses_flushed_writes --no-survivor` reaches the first.

**Symptom.** The command removed the only nodes with a shard's newest state, and advised deleting their data. The restore then listed the losses, when those nodes could no longer return.
Its code for a whole shard was also a constant, so accepting the state of an earlier group accepted a return to any backup.

**Cause.** Only the restore read the survivors. The code covered only key ranges.

**Fix.** Before the drain, the removal reads each named shard without the nodes that are down. If a state, page or value would be missing, it lists the keys, exits with 2, and needs their code.
It leaves the undecided writes to the restore, because their values stay on the remaining nodes, and nearly every lost group has one.
A code now also covers the backup's version, and tells an earlier group from a missing state.

**Cost.** One more read of each lost shard, and sometimes a second code. A node that is down but not removed counts as lost, so the list may be too long.

**Tests.** `TestRemovalOfTheLastCopiesNeedsTheirListAccepted`, `TestAcceptanceCodeOfAWholeShardAcceptsNoGreaterLoss`.
