# A write was acknowledged with all of its copies in one zone

**Found by** the independent test of storage: `disks/kb8_kb15_all_copies_in_one_zone`, also with `--large-zone` (KB8, KB15).

**Symptom.** While two of three zones were cut off, 60 of 60 values were stored in the third. With 17 of 18 nodes in one zone, some were without any fault.

**Cause.** A put gave up on other zones after three rounds. A zone with over 15/16 of the nodes was exempt. The limit on a group's members in one zone was soft.

**Fix.** A put does not end before a second zone has synced a copy, even if its nodes are suspected or absent. That includes flushes and relocations, and a repair does
not drop the last holder outside a zone. If every zone has under half of the nodes, no zone gets a majority of a group, so each commit is in two zones.
`status --check` exits with 2 while only one zone is usable.

A zone with over 63/64 of the nodes has no fix. With n nodes, a fair share is 16/n of the objects. If each object has a copy on one of m other nodes, one of them has at least
1/m. That is n/16m times its share, which exceeds the promised 4 when m < n/64. [Values in the log](bug-large-zone-commits-alone.md) needed a later fix for a zone with half of the nodes.

**Cost.** While no second zone answers, writes of stored values fail, relocation stops, and small writes fail once their shard is full. An attacker who can block all
nodes outside the largest zone can cause that. Reads continue.

**Tests.** `TestPutNeverEndsWithAllCopiesInOneZone` in `internal/protocol/pstore`, and `TestNoZoneGetsAMajorityOfAGroup` in `internal/sim`.
