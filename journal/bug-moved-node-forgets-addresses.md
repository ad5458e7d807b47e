# A moved node restarted at its old address

**Found by** the independent test of the operator's tools: `test2-tools-moved-node-restarts-at-old-address`.

**Symptom.** `peer_addresses` was removed as soon as `node list` showed the new addresses. Nodes that restarted then never rejoined.

**Cause.** The roster has an address up to 30 s before each cluster file does.

**Fix.** A ready node saves the setting's pending entries beside its cluster file, before it commits its own address. Without the setting, it uses them until it has saved the current roster.
Saving the cluster file right after the commit would not suffice: a crash can precede it, and the first node to move would still lack every peer's address.

**Cost.** A node that cannot write to that directory does not commit its move.

**Test.** `TestMovedNodesRejoinAfterARestartWithOldClusterFiles` in `cmd/shiftkv`.
