# Blocked TCP between zones was reported as healthy

**Found by** an independent test of the operator's commands.

**Symptom.** A firewall dropped peer TCP between two zones. Every write of 200 KB failed, but `status --check` and `ok-to-stop` exited with 0.

**Cause.** One stream to any peer passed a node's check, and each node had a peer in its own zone. `status --check` also judged zones and disks only for small values.

**Fix.** A node also needs a stream to the zone with half of the nodes, or without such a zone to any other. `status --check` exits with 2 if the nodes with peer TCP cannot take a write.
The nodes of that large zone make no second check. A fault of a small zone's only node would otherwise mark them all, and prevent its removal.

**Cost.** One more [check](bug-slow-link-counts-as-blocked-tcp.md) for each such node and report. While the other zones are down, a report takes 1 s.

**Tests.** `TestReportNamesTheNodesWhoseStreamsReachNoOtherZone` and `TestSecondZoneWithoutPeerTCPCannotServe`.
