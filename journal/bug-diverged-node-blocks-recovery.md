# A shard waited for a waived node that ran

**Found by** an independent test of recoveries, `marker_and_returning_node`.

**Symptom.** Of 3 nodes, one was waived, and a full disk delayed the [generation switch](generation-switch.md). The other two restarted as the waived one returned with a lost write.
The shard reported a divergence, but stayed unavailable, and `status` waited for the running node. Without the restart, it opened.
It is a race, which showed in 5 of 7 runs. The previous release has it even without a full disk.

**Cause.** A small cluster's recovery needs all members, and the returned node gave no reply that counts. Either it answered with `IsDiverged`, or it had recovered first, left the group at a contradicting append, and then answered nothing.

**Fix.** A member that has left its group for a divergence now answers `IsDiverged` too. A member with the stored marker of a waiver treats each such node as waived, so a majority and all other members must still reply.
That loses nothing further: a group with the marker has acknowledged no write, and every majority has the entries that it has committed since. The first attempt had only this second rule, and 3 of 12 seeds still failed.

An independent test then paused the waived node instead of killing it. That node needs no recovery and has no marker, so it served its own history behind the others' barrier replies.
A restarted member also fetched its entries for a read, and then contradicted both others. A member with the marker now answers no barrier, and fetches no entry (`TestWaivedNodeThatResumesBeforeTheSwitchBlocksNoRecovery`).

**Cost.** None was found.

**Test.** `TestWaivedNodeThatReturnsBeforeTheSwitchBlocksNoRecovery`, which also passed with 300 seeds.
