# A shard that a divergence had closed accepted imports

**Found by** reading the code, during the independent test of [old disks](bug-old-disks-beyond-k.md). The simulator confirmed it.

**Cause.** Only reads, writes and scans checked for a divergence. An import could create a key "if absent" in a state that had lost it.

**Fix.** The importing node checks its view, and the leader refuses the swap. A restore still proceeds. The cost is that imports wait for the administrator's acknowledgement too.

**Test.** `TestReturningHolderClosesTheShardAndKeepsItsLog` in `internal/sim`.
