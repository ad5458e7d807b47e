# A shard that was lost during a rotation could not be restored

**Found by** the simulator's [search of resets](operator-search.md), in 1 of 1,500 seeds (KB9, KB105).

**Symptom.** A group was lost after its seal, before any member of the successor had fetched the sealed state. The shard stayed unavailable, and
`backup restore --shard` refused it, because "a majority of the shard's group is still in the roster".

**Cause.** Only a reset group could be replaced while it had a majority, although an ordinary successor also depends on other nodes for its first state.

**Fix.** A group that is not established can be reset if its predecessor has lost its majority, all remaining members of both answer, and none has the sealed
state or a later one. The fence is unchanged. There is no cost.

**Test.** `TestSuccessorIsResetOnlyIfItCannotGetItsState` in `internal/sim`.
