# Changing peer addresses

The roster is in the system shard, and a node accepts packets only from roster addresses. After every address had changed, no quorum
could form to change the roster, although every disk was intact.

| Option | Why not |
|---|---|
| Accept an authenticated packet from any address, as WireGuard does | The insider has old node keys, so the address is what excludes them until the keys are replaced. No node would know where to send first, either. |
| Host names in the roster | DNS could then redirect or block peer traffic. |
| An offline command that writes a newer cluster file | Its roster needs a catalog version. An invented one collides with a real one, or hides later changes of keys. |
| `peer_addresses` in each node's configuration (chosen) | It needs a restart of every node, which such an event causes anyway. |

The setting changes only where the transport sends and what it accepts. Keys and membership still come from the catalog. Once a node is
ready, it commits its own address, so a mistyped one that no peer reaches is not stored. Entries name node IDs and not old addresses,
because nodes may exchange addresses. No other option was built.
