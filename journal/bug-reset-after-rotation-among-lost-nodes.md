# A reset fell back to the backup after a rotation among the lost nodes

Fixed. **Found by** seed 3000000000012 of `TestLaterWritesWinOverNamedImportsAcrossResets` at bb91ece, as a stale read of the restore.

**Symptom.** `backup restore --shard` lost every write since the backup, although a member of the lost group had kept running with those writes.

**Cause.** Three of four members were cut off, and rotated twice among themselves. The operator removed them. Then the partition healed, and a node that lacked the removal passed their newest descriptor on.
That group was established, so the fourth member deleted its state, although its own catalog showed that every new member was removed. The reset asked only the members of the newest group, which left nobody.

**Wrong guesses.** The suspects were the new read barrier, the back-off without a majority, [undecided entries](bug-reset-discards-undecided-entries.md), and the test's model.
The trace shows that the survivor had applied the write, and the scripted test fails at c3d337a too. The model is unchanged.

| Option | Verdict |
|---|---|
| Ignore a descriptor whose members are removed | Nodes that lack the removal accept it, so a reset through them still finds nothing. |
| Keep the state while the later group has no majority in the roster | Not enough: 2 of the 4 scripted cases fail, because the descriptor can precede the removal. |
| Count draining members as removed too | Chosen. The drain precedes the removal. An ordinary drain of a majority keeps one old state until the next descriptor. |
| Ask the whole roster if the group and its predecessor have no state | Chosen. Without it, or without the kept state, all 4 cases fail. |
| Refuse that reset while any node is silent | Rejected: a large cluster always has a node that is down. |

The wider query also finds a successor that the resetting node did not know. The reset then checks that group, instead of returning an error.
Before, `TestSuccessorIsResetOnlyIfItCannotGetItsState` passed one case without ever learning of the successor.

**Limit.** A member of an earlier group is no remaining member of the lost one. Its state is still deleted if it learns of the later group before the drain, and is not used if it is silent during the reset.

**Test.** `TestResetKeepsTheStateOfAGroupBeforeARotationAmongLostNodes`. With the fix, the seed at bb91ece keeps the survivor's state.
