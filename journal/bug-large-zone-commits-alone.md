# A zone with half of the nodes acknowledged small values alone

**Found by** reading the code, during the fix of [copies in one zone](bug-all-copies-in-one-zone.md) (the rest of KB15).

**Symptom.** With zones a, a, a, b and c, a value that is stored in the log was acknowledged while b and c were down.

**Cause.** Such a value has no copies yet, and zone a has a majority of the group. A group could also have no member outside that zone.

| Option | Verdict |
|---|---|
| Give that zone no majority | A small cluster has too few other nodes. A large one would put half of every group on its few other nodes, which the attacker can block. |
| Commit only with a second zone | Reads would wait for undecided entries, and the system shard could not commit the removal of a lost zone. |
| Acknowledge once a second zone has the entry | First rejected because a reset kept nothing. It is still too little: a reset [discards undecided entries](bug-reset-discards-undecided-entries.md). |
| Acknowledge once a second zone has synced the entry and its commit (chosen) | Commits, reads, revocations and drains are unchanged. |

**Fix.** The rule applies to each zone whose loss would leave the group without a majority, and to writes, resolutions and imports.

- After 2.5 s without a member outside, the leader refuses writes before it appends them.
- Every group gets a member outside a zone with half of the nodes, if one answers. Otherwise it still rotates, because an attacker could stop rotation by blocking the small zones.
  It rotates again once an outside node answers. Until then, former members outside keep their state.
- That rotation may keep the group's size in a roster that has grown. Without this, adding a second zone to 5 nodes with one down stopped all writes
  (independent test of the tools, `test2-tools-zone-confirmation-stops-writes`).
- `status --check` exits with 2 while a data shard has no active member outside.
- Draining nodes do not count, so `node remove` of the lost zones ends the refusals.

The write is then on a surviving disk. Serving it needs a reset, or [the way out for a lost system shard](bug-lost-system-shard-has-no-reset.md).
Catalog changes do not wait, and a zone with over 63/64 of the nodes is exempt, as for copies.

**Cost.** Only with such a zone: one more round trip and one more sequential sync for each write, and no write or delete while no other zone answers.
If only the group's outside members fail, writes wait for a rotation, which starts after 2.5 to 10 s. If too few nodes answer for one, writes fail until more return or the others are removed.

**Tests.** `TestLoggedValueIsSyncedInTwoZones` and `large_zone_test.go` in `internal/sim`.
