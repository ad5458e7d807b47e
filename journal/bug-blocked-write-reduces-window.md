# A write of a blocked key made a node refuse the shard's other writes

**Found by** the independent test of overload: `check-space-blocked-key-refuses-healthy-writes`.

**Symptom.** While one client repeated a conditional write of a key whose page was unreachable, 48 of 50 writes of other keys got `overloaded`.

**Cause.** Any small write of 3 s [reduced its shard's window](bug-write-collapse-outlasts-overload.md), even if it had only waited for blocked holders. A put that waited for a second zone did the same.

**Fix.** The time of lookups and puts does not count toward those 3 s.

**Cost.** An overload of the holders alone no longer reduces the window. The congestion limit still applies.

**Test.** `TestWriteThatWaitsForCopiesDoesNotRefuseOtherWrites` in `internal/sim`.
