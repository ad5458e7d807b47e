# A power loss after a waiver cancelled the generation switch

**Found by** an independent test of recoveries, `interrupted_switch_repeats_versions`. The running nodes lost power about a second after `node recover-without`, and then all nodes started.
A write that only the waived node had was lost, the next write got its version, and no divergence was reported.

**Cause.** The marker of a waiver was only in memory. The waived group had elected a leader, whose synced entry outranked the waived node's log. The second recovery had all replies, so it needed no waiver and started no [switch](generation-switch.md).

**Fix.** A member syncs the marker before it answers the Raise or the vote that carried it, and starts with it in its fence set. A majority thus has it before any leader is elected, and votes pass it to every later leader.

The marker is a key of its own among the group's records. A field of `HardState` would need a gate, and so not work before a finalization. Programs of format 7 skip an unknown key of a group, and delete it with the group.

**Cost.** One write for each member and waiver. A waiver that has taken effect now leads to a switch even if the named node returns first.

**Test.** `TestPowerLossAfterAWaiverKeepsTheGenerationSwitch`.
