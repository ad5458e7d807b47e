# Restarts on slow disks stopped the rotation, and then the reads

**Found by** the simulations of [slow disks](slow-disks.md).

**Symptom.** With syncs of 3 s on all nodes and a restart every 5 s, groups stopped rotating. A later measurement also read one key every 5 s, and two thirds of those reads failed.
After a restart of all 5 nodes with syncs of 5 s, the shard had not opened after 3 minutes.

**Causes.**

1. A recovery repeated its Query after 1.5 to 3 s, and its Raise after 8 s, which cancelled the round whose replies were still waiting for their syncs.
2. The estimate of a sync was capped at 2 s, so with syncs of 5 s a candidate campaigned again before its votes had arrived.
3. A seal needs about five syncs in one term, and each recovery ends the term.

**Fix.** From syncs of 1 s on, each round gets four syncs more. A restarted process has no estimate, so it measures one sync before it repeats a Query, or if its group's rotation is overdue. The cap is 6 s.
In such an overdue group, a member also defers its Raise for up to 20 syncs, while each Query finds majority + 2k current members. These rules change only when a round starts or is abandoned, never its quorum.

The table has the rotations of one group in 300 s, and in parentheses the failed reads of 60. It has 32 simulated nodes, groups of 17 and an epoch of 2 s, and the next node is down for 1 s in each 5 s.

| Variant | Seeds | Syncs of 1 s | 2 s | 3 s | 5 s |
|---|---|---|---|---|---|
| Before | 4 | 21–28 (0) | 3–6 (0) | 0–1 (37–45) | 0–1 (39–45) |
| Only the deferral, down to majority + k | 4 | 40–42 (0) | 11–20 (0–10) | 2–14 (0–40) | 0 (39–45) |
| Only the longer rounds and the cap | 8 | 20–32 (0) | 3–11 (0) | 1–6 (0–2) | 1 (0–36) |
| **All three** | 8 | 39–44 (0) | 9–22 (0–2) | 7–16 (0–8) | 1–9 (0–34) |

Without restarts, the rotations at 5 s rose from 2–4 to 9–10. These figures are simulated.

**Cost.** A member that defers is inactive, and its node is not ready, for up to 20 syncs longer. At 5 s, the deferral also fails reads in more seeds than the longer rounds alone: 6 of 8 against 1.
After a stall of its disk for over 2 s, a member is slower to replace a leader that sends heartbeats but commits nothing, until further syncs have lowered its estimate.

**Open.** Once too few members are current, each recovery ends an election again. If restarts are more frequent than an election can end, the group stays without a leader, and reads fail at times.

**Tests.** `TestGroupRotatesDuringRollingRestartsOnSlowDisks` and `TestMajorityRecoversWhileSyncsOutlastTheRoundTimeout`. `TestReadsSucceedDuringARestartInEachSync` is expected to fail.
