# An abandoned address change blocked a restart of all nodes

**Found by** an independent test of address changes: `check2-rotation-abandoned-move-blocks-restart`.

**Symptom.** Four of five nodes ran with a `peer_addresses` entry for a node that never moved. After the setting was removed and all restarted, every shard stayed unavailable.

**Cause.** Since [the fix for moved nodes](bug-moved-node-forgets-addresses.md), a ready node saves all entries, although that does not show that each works. It drops them only once it is ready again, which needs the fifth node.

**Fix.** While saved moves replace the setting, the node draws the saved or the roster's address every 1.5 s for each peer without a session. The draw is random, because two nodes must have each other's address at once.

**Rejected.** Saving only the addresses that have answered misses a peer that answered, never became ready, and then went back. It also leaves the files that format 4 wrote.

**Cost.** Nodes that start at different times with saved moves need a few seconds longer to connect.

**Test.** `TestRemovedEntryOfANodeThatNeverMovedHasNoEffectAfterARestart`, on real processes. It replaces a unit test that required the rejected design.
