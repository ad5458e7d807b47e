# A removal through the removed node ended with an error

**Found by** the independent test of the access tools (`access/remove_through_own_node_fails`). The node was removed, the command exited with 1, and the audit outcome stayed unknown.

**Cause.** Peers drop the node before it learns the outcome.

**Fix.** The command also accepts a remaining node's newer endpoint list without the node as the outcome. The audit entry commits together with the removal. If a remaining node has the same public URL, the list would not change, so the command refuses before the drain.

An earlier fix refused every such removal, although the administration listener is on loopback by default. Letting peers answer a removed node for a while was rejected: a removal must end its access.

**Cost.** The command needs to reach a public URL, whose answer only TLS authenticates. It is asked only after the drain.

**Test.** `TestNodeServesItsOwnRemoval`.

The fix first counted an administration URL that does not answer as a remaining node (`completed-removal-exits-with-1`, from an independent test of the tools). It now ignores such a URL: `TestUnavailableAdminURLIsNoRemainingNode`.

It also chose that path only before the drain, so the command still exited with 1 if the remaining node of `--admin-url` stopped during it (found by an independent test of the operator's commands).
Asking again before the removal still missed a stop during the request. So the choice is gone: every removal whose response is 500 ms late watches the endpoint list.
The tests are `TestOwnRemovalIsConfirmedAfterTheRemainingAdminNodeStops` and `TestOwnRemovalIsConfirmedIfTheRemainingAdminNodeStopsDuringTheRequest`.
