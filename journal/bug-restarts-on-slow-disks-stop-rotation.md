# Restarts on slow disks stop the rotation (open)

**Found by** the simulations of [slow disks](slow-disks.md).

**Symptom.** The table counts one group's rotations in 300 s: 32 simulated nodes, groups of 17, an epoch of 2 s, seed 1. With restarts, the next node is down for 1 s in each 5 s.

| Syncs on all nodes | Without restarts | With restarts |
|---|---|---|
| 1 s | 45 | 32 |
| 2 s | 24 | 8 |
| 3 s | 13 | 2, and none after 45 s |
| 5 s | 2 | 0 |

**Cause.** A seal needs a leader that has committed an entry in its term, and then a commit of its own, which is at least five syncs in sequence. Each restarted member's recovery ends the term.
The drop at 5 s without restarts was not traced.

**Why it is open.** The new term cancels the votes that a member may have forgotten, so recovery needs it. Delaying recoveries during an election would leave more members inactive. That was not tried.

**Test.** The expected failure `TestGroupRotatesDuringRollingRestartsOnSlowDisks`.
