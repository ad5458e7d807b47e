# An approved stop left a group no member in a second zone

**Found by** an independent test of the disks, as a lead (`stop_zone`).

**Symptom.** With zones a, a, b and b, the nodes of b were restarted in turn with approval. At the second stop, writes took up to 4 s, and 2 of 56 failed.

**Cause.** The groups had shrunk to three during the first stop. `ok-to-stop` found a usable node in zone b, but that node was no member, and [a write needs one](bug-large-zone-commits-alone.md).

**Fix.** The check requires that each data shard keeps an active member outside each critical zone. A shrunken group [rotates once that node returns](bug-half-of-group-in-one-zone.md).

**A wait without end.** A group of full size may have only one such member, and the check then waited for a rotation that drew another. In the simulator, with 2 of 64 nodes outside the zone, 1 of 12 checks in successive epochs passed with 4 shards, and none with 32.

If that is the only obstacle after 15 s, `--wait` now reserves the stop for one minute, and requests a rotation. It repeats both at most once a minute. A draw whose member outside the large zone is reserved adds the next outside candidate in its random order.
That also protects the groups that rotate between an approval and its stop. The other members are drawn as before. An observer learns no more than from the stop itself, after which every group has one of the other outside nodes.

Two outside members in every group were rejected, because that can give them over 4 times their share. A node that answers probes as busy would not help, because the other outside nodes are over their limit of groups, and so busy too.

**Cost.** The loop waits up to 10 s for a shrunken group. Otherwise it waits 15 s and one rotation, and the node counts as down until its reservation expires, as one that was approved twice. The early reservation outlasts an interrupted command by up to a minute.

With `--reserve 0`, the command at first changed nothing, so its wait could still never end. It now takes the same steps, and omits only the reservation of the approval.

The first version also waited, without end, for a full node that was alone in its zone (`ok-to-stop-waits-for-full-zone`, from an independent test of the tools). The check now applies only while a second zone is usable.

**Tests.** `TestStopMustLeaveEachGroupAMemberOutsideItsCriticalZone`, `TestFullNodeOfTheSecondZoneCanBeStopped`, `TestStopOutsideALargeZoneIsApprovedWithManyShards`, `TestWaitingStopOfTheOnlyOutsideMemberIsReservedBeforeARotation` and `TestReservedMemberOutsideALargeZoneGetsASecondOne`.
