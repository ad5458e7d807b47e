# A reset fell back to the backup after a rotation among the lost nodes

Fixed in part. **Found by** seed 3000000000012 of `TestLaterWritesWinOverNamedImportsAcrossResets` at bb91ece, as a stale read of the restore.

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

**A flaw of the fix.** The reset skipped the wider query if any member had a state of the predecessor. But it asks the predecessor's members only while the group is not established.
So one member with an old disk hid the newer state of another node, and a saved write was lost. `TestResetPrefersTheNewestRetainedState` covers that.
The other tests that match `RetainedState` show that a kept state serves no client, yields to a newer backup, and is deleted after the next rotation or the reset.

**Open.** In two cases, the shard still falls back to the backup. Both exceed the bounds of the guarantees, because a whole group is lost. The command reports the fallback, but only after the reset, which cannot be undone.

| Case | Why it is open | Expected failure |
|---|---|---|
| The earlier member learns of the later group before the drain, and deletes its state. | It cannot distinguish that from an ordinary rotation. Every node would have to keep its old states. | `TestResetKeepsTheStateOfAnEarlierMemberThatKnewTheLaterGroup` |
| The earlier member is silent during the reset. | No descriptor names it, so the reset would have to wait for every node. | `TestResetKeepsTheStateOfASilentEarlierMember` |

In the second case the output does not name the node. If another node has an older state, the reset keeps that one, and reports no fallback.

**Test.** `TestResetKeepsTheStateOfAGroupBeforeARotationAmongLostNodes`. With the fix, the seed at bb91ece keeps the survivor's state.
