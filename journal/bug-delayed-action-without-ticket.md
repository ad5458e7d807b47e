# A delayed action without a ticket undoes later ones (open)

**Found by** a review of [action tickets](bug-delayed-admin-action.md). A pause that a proxy delivers after a later `relocation resume` pauses the relocation again. The commands always send a ticket.

**Cause.** Without `Shiftkv-Action-Ticket`, a node cannot distinguish a delayed request from a new one.

**Fix.** None was attempted. Only a mandatory ticket closes the gap, and that would break every existing API client.

**Test.** Expected failure: `TestActionWithoutTicketThatAProxyDelaysUndoesNoLaterAction`.
