# A removal through the removed node ended with an error

**Found by** the independent test of the access tools (`access/remove_through_own_node_fails`). The node was removed, and the command exited with 1.

**Cause.** Peers drop the node before it learns the outcome.

**Fix.** The command refuses before the drain unless an administration URL remains.

**Test.** `TestKeyOfARemovedNodeIsRefusedAfterAllKeysWereReplaced`.
