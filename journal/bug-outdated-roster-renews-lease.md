# An outdated roster gave the old group of a reset shard a lease

Fixed. Found by an independent test of the core: `core/outdated_roster_renews_lease_after_reset`, also with `--empty-disk`.

**Symptom.** The old group served an overwritten value, and acknowledged a write that the cluster did not have. No disk was old and no clock wrong.

**Cause.** A node that had missed the growth from 3 to 26 nodes polled half of its own roster, and the others copied that lease. A reset
stops only the rosters from that of the lost group on.

**Fix.** A lease carries the catalog version that created it. A group uses it only if that is at least the version of the roster from which the group
was drawn. Refusing replies with a newer roster would not do: a node can be half of its old roster by itself.
A descriptor names the version of the last roster change, not of the whole catalog, or every audit entry would outdate the leases of the next groups.

**Cost.** After a roster change, each node reads the system shard once.

**Test.** `TestOutdatedRosterGivesTheOldGroupNoLease`.
