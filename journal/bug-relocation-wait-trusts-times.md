# `relocation start --wait` succeeded although a clock step had hidden the data

Fixed. **Found by** an independent test of a limit that [recorded cutoffs](recorded-cutoffs.md) had left.

**Symptom.** In the simulator, 2 of 5 nodes were down, and the clocks went back by 5 s after 40 writes. A relocation that was paused for 2 minutes then had no pending page, although none of
the 40 values had moved. In that state the command exited with 0, with a remark. A step of 3 s hid nothing, and neither did steps of up to a minute without the pause.

**Cause.** Until a group rotates, only times separate the objects of its epoch. These had times after the cutoff, which had passed when the leader looked.

**Fix.** Only the rotation can end the wait with 0. If no page is pending and a group has not rotated after 30 s, the exit code is 2. The command used to stop waiting
at once while too few members were active. A briefly lagging member would now cause a false alarm that way, so it always waits for those 30 s.
A request version in every reference would prove the move without a rotation, but changes the encoding of every page.

**Cost.** The exit code is also 2 if the clocks were right, which the cluster cannot know.

**Tests.** `TestRelocationIsCompleteOnlyAfterTheRotation` and `TestRotationMovesTheValuesThatAClockStepHidFromARelocation`.
