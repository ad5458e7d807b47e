# Two concurrent removals drained the last running nodes of a zone

**Found by** an independent test of the operator's commands.

**Symptom.** One of the three nodes of zone b was down. The removals of the other two started 0.5 s apart. Both nodes drained, and every write failed until a drain was cancelled.

**Cause.** Only the command line checked the remaining nodes before a drain, so the conditional commit did not cover that check.

**Fix.** The server checks the running nodes, zones, disks and peer TCP in the catalog update that starts a drain. After a refusal the command repeats its own check, and exits with 2.

**Cost.** One more collection of the nodes' health. `POST /v1/nodes/drain` can be refused for those reasons. A node that answers at its public URL, but not to its peers, no longer counts as running.

**Tests.** `TestSecondDrainMustLeaveAUsableNodeInTheSmallZone` and `TestSecondDrainMustLeaveEnoughRunningNodes`.
