# One member inherited the slots of unresponsive ones

**Found by** the release runs of `probing` (KB83), with load ratios of 4.45 to 4.63 on three seeds. An independent run had 4.36.

**Cause.** A read that passed over the member of its slot went to the next one in a fixed order, so a member served every slot of the
unresponsive members before it. One block also makes several shards rotate at once. A node counted only its open groups against its limit, so it accepted all of them.

**Fix.** Each slot has its own order of the other members, which all nodes derive from the group ID. A node counts accepted probes for 1.5 s,
and running pre-copies, as memberships.

| | Before | After |
|---|---|---|
| Most slots of one member in 2,000, with 7 consecutive members of 27 unresponsive | 594 | At most 130 |
| Memberships above the limit, after 10 rounds of simultaneous rotations of 256 simulated nodes | 54 | 0 |

**Cost.** One shuffle of the group for each attempt. A node that was probed and not chosen counts that probe for 1.5 s.

**Tests.** `TestSlotsOfUnresponsiveMembersSpreadOverTheOthers` in `internal/protocol/tstore`. `TestPrecopiesCountTowardTheMembershipLimit` and
`TestSimultaneousRotationsKeepTheMembershipLimit` in `internal/sim`.
