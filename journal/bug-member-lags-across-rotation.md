# A member that lagged at a rotation never installed the new group

Fixed. Found by repeating `liveness/lagging_member_never_catches_up` after [its first fix](bug-lagging-member.md).

**Symptom.** In 2 of 6 runs, the group of three rotated as the paused member resumed. That member was still inactive 25 and 40 s later.

**Cause.** Its own state of the old group was too old to extend, so it started to transfer a whole one. Each repeated install put the old state back, which cancelled the transfer.
It also ignored the leader's snapshots, because its install seemed to advance.

**Fix.** A repeated install keeps a running transfer.

**Test.** `TestMemberThatLagsAtARotationCatchesUp`.
