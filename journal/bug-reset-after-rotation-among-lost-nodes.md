# A reset fell back to the backup after a rotation among the lost nodes

Fixed, by the [redesign](#redesign) that replaced the first two fixes. **Found by** seed 3000000000012 of `TestLaterWritesWinOverNamedImportsAcrossResets` at bb91ece, as a stale read of the restore.

**Symptom.** `backup restore --shard` lost every write since the backup, although a member of the lost group had kept running with those writes.

**Cause.** Three of four members were cut off, and rotated twice among themselves. The operator removed them. Then the partition healed, and a node that lacked the removal passed their newest descriptor on.
That group was established, so the fourth member deleted its state, although its own catalog showed that every new member was removed. The reset asked only the members of the newest group, which left nobody.

**Wrong guesses.** The suspects were the new read barrier, the back-off without a majority, [undecided entries](bug-reset-discards-undecided-entries.md), and the test's model.
The trace shows that the survivor had applied the write, and the scripted test fails at c3d337a too. The model is unchanged.

The first fix considered these options.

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

## Redesign

Those fixes left two expected failures, and a review found a third case.

| Case | Test |
|---|---|
| The earlier member learns of the later group before the drain, and deletes its state. | `TestResetKeepsTheStateOfAnEarlierMemberThatKnewTheLaterGroup` |
| The earlier member is silent during the reset. | `TestResetKeepsTheStateOfASilentEarlierMember` |
| A new member of a group that no running node knows is silent. The reset keeps an older state, and reports no fallback. | `TestResetKeepsTheStateOfASilentMemberOfAnUnknownGroup` |

Each fix had inferred from descriptors where a state must be. Two rules now ask instead.

1. **A reset needs an answer from every node that has joined.** A lost majority can seal a successor of any nodes without a survivor's knowledge, so no smaller set is enough.
   This is the rule of `backup salvage`, and both now share one query. The two-stage query and the list of survivors in the descriptor are no longer used.
2. **An old member deletes its state only after a new member has replied that it has a later one.** Draining and removed members do not count. This replaces the count of the draining members.

| Option | Verdict |
|---|---|
| Wait for all nodes only if the newest known group has no state | Misses the third case. |
| Require the removal of every silent node | A large cluster always has one, and a removal moves its copies. So the refusal names the nodes, and `--without-nodes` waives them. |
| Keep every old state until the node has a later one | Not built: each node would in time hold a state of every shard. |
| Delete once the descriptor arrives from a new member | Not built: a member can know its descriptor without the state, and gossip may deliver it first. |

**Wrong guess.** The first case had seemed impossible, because the earlier member could not distinguish it from an ordinary rotation. It can: in an ordinary one, the new members answer.

**Cost.** One request and one reply for each old member and rotation, and one request a second while no new member answers. An operator must start or name each node that is down.

**Limit.** If a whole group is lost after its predecessor's members have reached it, no node has a state, and the backup supplies the shard. A retained state also lacks the writes of the later groups.

**Tests.** `TestResetKeepsTheNewestStateInRandomSchedules` lets a group rotate in a partition, loses most or all of it, and crashes nodes during the repeated reset.
Of 120 seeds, 9 lose a write without rule 2, and 3 if only the known members must answer. `TestResetKeepsTheStateOfAGroupBeforeARotationAmongLostNodes` has the first schedule.
In 4 of 2,000 seeds the reset was refused, because the known group kept a majority whose recovery awaited the removed nodes. The test now runs `node recover-without` there, as the runbook says.

On 40 real nodes, a group rotated in a partition, and only one new member survived, which was down. c3d337a reported success, and had lost the writes of 40 of 60 keys.
The redesign named that node, and lost none in three runs that each killed the command and some nodes five times.
