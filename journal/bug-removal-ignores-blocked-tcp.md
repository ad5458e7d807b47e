# `node remove` counted a node without peer TCP as usable

**Found by** an independent test of [an earlier fix](bug-removal-leaves-one-usable-zone.md): `check3-nodes-removal-ignores-blocked-tcp`.

**Symptom.** One of the second zone's two nodes had no peer TCP. The drain of the other started, and all writes of 100 KB failed.
The same test stopped all writes by giving a stopped node a new zone with `node add`.

**Cause.** The zone and group checks ignored blocked streams. Zones were checked for replacements, but not for corrections.

**Fix.** Removals, stops and zone changes are checked once for small values and once for large ones. One stricter check would not do: each accepts a change if writes already fail, so it would have let small writes stop too.
The nodes that must remain for a group need peer TCP as well.

**Cost.** More refusals, and one collection of the nodes' health for a zone correction.

**Tests.** `TestRemovalMustLeaveZonesAndDisksForWrites`, `TestRemovalNeedsAGroupOfNodesWithPeerTCP`, `TestZoneCorrectionOfAStoppedNodeCreatesNoZoneThatWritesNeed`.

**A false refusal.** With that fix, `access/remove_during_refill_loses_values` was once refused a removal just after a slow link had healed. `node remove` now repeats the check for up to 15 s (`TestOnlyALastingBlockOfStreamsIsConfirmed`).
