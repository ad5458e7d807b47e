# Reads on slow disks and slow machines

## The problem

A slow disk may delay writes, but must not stop reads. It did: with syncs of 5 s on a third of 128 simulated nodes, 5% of the reads of `insider` missed.

The [barrier](read-barrier.md) let a read go on if an entry was synced on a minority, or inferred its commit from a majority. I had taken those two cases to be complete.
With silent members they are not. If 12 of 27 members have synced a write, 12 are still syncing and 3 are blocked, it may or may not be committed, and its key waited for the slow
syncs. A hot key always has such a write. A seal counts as every key, and so does a relay's batch. Blocked readers then also filled the read limits of other keys.

## Every place where a read could wait for a disk

| Place | Finding |
|---|---|
| An entry on about half of the answering members | The main cause. Fixed, as below. |
| The seal of a rotation | The same cause, for every key of the shard |
| An election | It takes three syncs, during which the old term's last entries were undecided. The previous leader now answers for them. |
| The asker's own sync | It applied only synced entries, and fetched the others 32 at a time. It now applies committed entries from memory. |
| The leader's own sync | It applied its commits only after that sync. It no longer waits. |
| A new group | No wait: members serve the installed state from memory. |
| Recovery | A restarted member answers no barrier for three syncs, and counts as silent. After a restart of a majority, reads must wait. |
| A holder's read behind its writes, and the event loop | No wait. A test blocks each write and sync of Pebble in turn, and reads meanwhile. |
| The log | Production has a queue. The harness's nodes wrote to their log files on the event loop, and now use that queue too. |
| A full write queue | The node drops all messages, like a crashed one. Unchanged: replies to reads also cause writes, and nothing else bounds them on a hung disk. |

## Options

| Option | Result |
|---|---|
| Draw groups from nodes with fast disks | Not built. It helps only after a rotation, not if all disks are slow, and shrinks the set that an attacker must search. |
| Make a write visible only once a majority knows its commit | Not built. Reads would never wait for a sync, but each write would cost a second round. |
| Ask the leader, and drop the inference | Not built. Reads of written keys would wait for every election, as [with ReadIndex](read-barrier-alternatives.md). |
| Ask the leader, and keep the inference as it was | Wrong. One reader infers a commit that the leader has not seen, and a later one believes the leader. `TestLeaderReplyDoesNotHideAnInferredCommit` has the script. |
| Ask the leader, and have a majority record an inference before it is applied (chosen) | The rule is in `tstore/barrier_tally.go`. The extra round is paid only while a leader is silent. |

The leader needs no confirmation of its term, unlike in ReadIndex. A later leader's commit is in the log of some responder, which then lists a term without an answer.
My first draft let any member record an inference. A reader could then cover that member's reply by its key list, and a holder's reply by the leader's, so only holders record it.

## Results

These are simulated: `insider` on 128 nodes for 70 s, seed 1, 331,522 reads with the client's policy. Each cell has the misses and the p99.9.

| Syncs | Before | After |
|---|---|---|
| Normal | 0, 104 ms | 0, 112 ms |
| 100 ms on a third, which is also paused for 30% of the time | 0, 559 ms | 0, 624 ms |
| 1 s on a third | 0, 561 ms | 0, 122 ms |
| 5 s on a third | 16,502, over 2 s | 0, 218 ms |
| 100 ms on all | 0, 116 ms | 0, 137 ms |
| 1 s on all | 0, 819 ms | 0, 195 ms |
| 5 s on all | 4,016, over 2 s | 0, 204 ms |

Eight planted bugs in the new rules each fail a script. The parts of the change were not measured alone, because the leader's reply is wrong unless the leader applies before its sync.

## An independent attempt to get a stale read

None was found. Three checks were written for it:

- `TestBarrierModel` enumerates an abstract group, and passes each state to the production `answerBarrier` and `barrierTally`. Elections and recoveries are atomic in it.
  With `-large-models` it has 14.1 million states: 3 members with up to 3 terms, 5 members with up to 2, one or two restarts, and one old disk.
- `TestReadsSeeEveryAppliedWriteInRandomSchedules` runs production groups of 3 to 5 under random steps. A read must see whatever any member had applied.
- `TestReadsNeverGoBackOnSlowDisks` adds syncs of up to 5 s, and readers that poll without a pause, to the simulator's faults.

No check finds every planted bug, so all three stay. A dash means that the model does not run that code.

| Planted bug | Models, of 3 | Schedules, of 400 | Seeds, of 120 |
|---|---|---|---|
| An inference is applied without a record. | - | 6 | 2 |
| One record is enough. | 3 | 1 | 0 |
| A reader ignores the record. | 3 | 3 | 2 |
| A member without the entry records it. | 3 | 0 | 0 |
| A leader's reply replaces entries below a floor. | 3 | 1 | 0 |
| A reply omits the floor. | 3 | 14 | 0 |
| The leader applies only after its own sync. | - | 4 | 23 |
| A term needs no leader's reply. | 3 | 83 | 98 |
| Only a reply's first term needs one. | 1 | 15 | 3 |
| The leader of any term will do. | 1 | 41 | 18 |
| A member applies its log without comparing the term. | - | 24 | 5 |

## Real nodes

These ran at `6e13d49` on one idle 32-core machine with one disk, and all were valid. [The earlier figures](earlier-figures.md#slow-machines) have the three runs of 256 nodes.
The following ran at the same time as each other, once each, with seed 914. The release was not run with this fault, so they show no gain by themselves.

| Scenario | Missed reads | Writes within 5 s |
|---|---|---|
| `insider`, 64 nodes, 3 s on a third | 0 of 261,531 | 100% |
| `insider`, 64 nodes, 3 s on all | [226](bug-silent-leader-on-slow-disks.md) of 259,947 | 5% |
| `flood`, 128 scraped nodes with 12 flooded, 1 s on all | 0 of 576,346 | 54% |

The last also failed A8, with 1.89, which I did not trace. An earlier version had missed 97% of the reads of 128 scraped nodes with 12 flooded on a shared disk. That run was not traced either, and
[scrapes](bug-scrapes-sustain-outage.md) have changed since, so the barrier is only a probable part of its cause.
Two runs of 64 nodes beside other work, at a load average of 120, missed reads before any fault, and were invalid.

## What remains

- If the leader is silent, an entry on about half of the answering members blocks its key [until further syncs end](bug-silent-leader-on-slow-disks.md).
- With syncs of 5 s on all nodes and a restart every 5 s, [groups rotate slowly, and reads can fail](bug-restarts-on-slow-disks-stop-rotation.md), because each recovery ends an election.
