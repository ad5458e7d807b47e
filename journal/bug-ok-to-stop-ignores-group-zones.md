# An approved stop left a group no member in a second zone

**Found by** an independent test of the disks, as a lead (`stop_zone`).

**Symptom.** With zones a, a, b and b, the nodes of b were restarted in turn with approval. At the second stop, writes took up to 4 s, and 2 of 56 failed.

**Cause.** The groups had shrunk to three during the first stop. `ok-to-stop` found a usable node in zone b, but that node was no member, and [a write needs one](bug-large-zone-commits-alone.md).

**Fix.** The check requires that each data shard keeps an active member outside each critical zone. A shrunken group [rotates once that node returns](bug-half-of-group-in-one-zone.md).

**Cost.** The loop waits up to 10 s there. If a group of full size has only one such member, it waits for a rotation that draws another.

**Open.** That wait may not end. In the simulator, with 2 of 64 nodes outside the zone, 1 of 12 checks in successive epochs passed with the default 4 shards. With 32 shards none did, also with 4 outside nodes.
Two outside members in each group would avoid it, but can give them over 4 times their share. Draws could instead avoid a node that waits to stop, which needs a new catalog record. Neither was built.
`TestStopOutsideALargeZoneIsApprovedWithManyShards` is expected to fail.

The first version also waited, without end, for a full node that was alone in its zone (`ok-to-stop-waits-for-full-zone`, from an independent test of the tools). The check now applies only while a second zone is usable.

**Tests.** `TestStopMustLeaveEachGroupAMemberOutsideItsCriticalZone` and `TestFullNodeOfTheSecondZoneCanBeStopped`.
