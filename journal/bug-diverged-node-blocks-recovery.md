# A shard waits for a waived node that runs

**Open. Found by** an independent test of recoveries, `marker_and_returning_node`.

**Symptom.** Of 3 nodes, one was waived, and a full disk delayed the [generation switch](generation-switch.md). The other two restarted as the waived one returned with a lost write.
The shard reported a divergence, but stayed unavailable, and `status` waited for the running node. Without the restart, it opened.
It is a race, which showed in 5 of 7 runs. The previous release has it even without a full disk.

**Likely cause.** `requestReply` counts no reply with `IsDiverged`, and a small cluster needs all members. The stored marker does not name the waived node.

**Workaround.** The test opened the shard with the [runbook](../docs/runbook.md#diverged-shard): it emptied the returned node's disk, restarted all nodes, waived those that `status` named, and acknowledged the divergence.

**Test.** `TestWaivedNodeThatReturnsBeforeTheSwitchBlocksNoRecovery` is the expected failure.
