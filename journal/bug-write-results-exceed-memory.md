# Write results exceeded the memory limit

**Found by** the independent test of liveness: `liveness/write_results_exceed_memory_limit` (KB62).

**Symptom.** After a million writes, nodes with a `memory_limit` of 128 MiB had over 170 MiB resident.

**Cause.** The limit on results was 2^20 for each shard, whatever the memory.

**Fix.** The leader computes a limit from its `memory_limit` and the groups of a node, and puts it in each command, so that all members decide alike. A member with less memory than the leader is not protected.
Refusing writes at that limit (KB65) is the purpose of the bound: the alternative drops a promised result. n tokens always leave 1/(2n+2) of it to any other (`index/quota_test.go`).

**Cost.** At 256 MiB, a shard of a large cluster takes about 300 writes a second over 19 minutes, instead of 920. That rate needs 256 MiB for each group of a node.

**Tests.** `TestMemoryLimitBoundsWriteResults` in the simulator.

[The sum of all budgets](bug-memory-budgets-exceed-limit.md) is the rest of KB62.
