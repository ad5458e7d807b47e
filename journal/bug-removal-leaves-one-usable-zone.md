# `node remove` removed the last running node of the second zone

**Found by** an independent test of the tools: `removal-leaves-one-usable-zone`.

**Symptom.** With zones a, a, a, b and b, and one node of b down, the removal of the other exited with 0. Every write then failed.

**Cause.** The command counted running nodes, without their zones or free space.

**Fix.** A removal is refused if the zones and disks accept writes with those nodes, but not without them. The command checks that before the drain, and the server again at the removal, while the drain can still be cancelled.
Nodes that are down or full, and whole zones, can be removed as before.

**Cost.** One more collection of the nodes' health.

**Tests.** `TestRemovalMustLeaveZonesAndDisksForWrites` and `TestLastRunningNodeOfTheSecondZoneIsNotRemoved`.
