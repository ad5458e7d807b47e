# A waiver during the rolling upgrade lost later writes

**Found by** an independent test of the core and the upgrade: `waiver_in_mixed_cluster_loses_later_writes` and `waiver_in_mixed_cluster_stops_reads`.

**Symptom.** One of two running nodes still had the previous program at `node recover-without`. When the named node returned, it erased 7 to 16 of 16 writes from after the waiver. Until the next rotation, those shards also failed every read.

**Cause.** A leader with the previous program makes no [generation switch](generation-switch.md), which was a stated limit. It acknowledged writes in the old epoch, and the upgraded member refused its barriers.

**Fix.** A waiver, and the acknowledgement of a divergence, are refused while a reachable node has the previous program. The node checks that, and so does the command, because it may have asked an earlier node.
The operator restarts the named nodes with the new program. With that step, the script kept all 16 writes in three runs.
The first version refused only a mix of programs. An independent test, `waiver_order_check`, then lost the same writes with the previous program on every survivor.

| Other option | Why it was not built |
|---|---|
| Check only the group's members | Any node can lead the successor, which commits the second step. |
| A member with the marker supports no earlier leader | A group whose only current log is on such a node would never recover, and nothing would name the cause. |

**Cost.** In a large cluster, such a recovery must first complete the upgrade, without `ok-to-stop`, which approves nothing during an outage. The command takes one more survey of the nodes, which was 9 s with the system shard down.

**Not covered.** The previous command line at a previous node has no check. A node with the previous program is not noticed if it does not answer the survey, or starts before the switch has ended.

The simulator's operator did not know that step, so six seeds of `TestRosterChangesAndResetsUnderFaults` and `TestLaterWritesWinOverNamedImportsAcrossResets` failed. It now restarts those nodes after the refusal, with the same seeds and limits.

**Test.** `TestGenerationSwitchIsRefusedWhileANodeRunsThePreviousProgram`.
