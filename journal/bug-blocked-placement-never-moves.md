# A group or an object that is blocked before it moves never moves

**Open. Found by** a review of [offboarding](offboarding-decisions.md) (KB71), a [release run](runs-of-a136937.md) at 80 ms (KB84), and the [full-scale run](full-scale.md), with 470 errors on 41 old keys (KB88).

**Cause.** The insider's knowledge holds until the next rotation or relocation. A block that starts before then also prevents that move. Reads give an explicit error
while it lasts. With a group, that includes keys written after the cutoff, against A1.

## Options

None was built, for these reasons.

| Option | Why it fails |
|---|---|
| The reachable minority rotates by itself. | It cannot tell a blocked majority from one that commits writes behind a partition. Even after leases have fenced that majority, an acknowledged write may be only there, so reads could be stale. |
| Every write waits for all members, so that any minority has it. | One crashed member then stops the writes. And from 270 nodes on, 10% covers a whole group of 27. |
| Groups and copy sets that 10% cannot cover | At 4,096 nodes that takes over 818 members, and 410 copies of each object. |
| Keys written after the cutoff go to a new group. | The cluster learns the cutoff only from an operator, and offboarding then rotates at once. If the old group is already blocked, a new one lacks its versions and write IDs. |
| Faster rotation and relocation | They shorten the exposure, but a block can start at the cutoff itself. |

So no placement with bounded copies serves an object whose holders are all known and blocked. An operator can [offboard](../docs/access.md#offboarding) as soon as the insider's access ends.

**Tests.** `TestKeyWrittenAfterTheCutoffSurvivesABlockOfTheKnownGroup` and `TestOldKeyIsRelocatedDespiteABlockOfItsHolders` in `internal/sim` are expected failures.
