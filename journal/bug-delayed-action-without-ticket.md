# A delayed action without a ticket undid later ones

**Found by** a review of [action tickets](bug-delayed-admin-action.md). A pause that a proxy delivered after a later `relocation resume` paused the relocation again.

**Cause.** Without `Shiftkv-Action-Ticket`, a node cannot distinguish a delayed request from a new one.

**Fix.** An action that a ticket orders gets 428 without one. Token actions need none until their holder has been revoked, so provisioning and a first revocation work as before. A redirect that adds the ticket was rejected: `curl --fail` takes 307 for success.

**Cost.** Programs that send such actions without a ticket must add one request. The commands always sent it.

**Test.** `TestActionWithoutTicketThatAProxyDelaysUndoesNoLaterAction`.
