# A new generation after a waiver or a divergence

**Problem.** `node recover-without` and `acknowledge-divergence` continued a history that may lack acknowledged writes as if nothing were missing.
[A returning node replaced it](bug-waived-node-replaces-history.md), and [its versions repeated](bug-waiver-repeats-versions.md). A reset had neither fault, because it starts a generation.

| Option | Verdict |
|---|---|
| Run a reset | It needs the system shard, which a waiver often has to recover too. It also removes nodes, copies every object and stays closed for 36 s. |
| Raise the generation bits of the epoch | Those bits mean "closed until a restore ends" in a dozen rules, and the system shard's epochs must fit 32 bits of the catalog version. |
| Refuse the named nodes until their disks are empty | The refusal must be stored in the system shard, which may itself go back. It does nothing against repeated versions. |
| Skip epochs by a constant | Two recoveries from one old state would reach the same epoch. |
| Skip to the seconds since 2025, and commit the floors in that group | Chosen. It needs no other shard, and only commands of format 7, so it works before a finalization. |

**When to switch.** The first plan skipped epochs at the report of a divergence, where the group rotates anyway. A stale group that finds a contradiction within itself would then supersede the true history, which a higher epoch now protects.
So only an administrator's decision starts a switch. The leader withholds the acknowledgement, and the switch commits it.

**How the group knows.** The marker of a waiver travels in the fence set, which programs of format 7 already pass on, and [each member stores it](bug-restart-cancels-generation-switch.md). From the seal on, the gap between the epochs is the record, so no crash forgets the second step.
A bare majority cannot form an ordinary successor, so silent members stay members, as one already could in a cluster of 3.

**A second report.** A node keeps its differing log until it sees the acknowledgement, for which it polled every 2 s. A restart in between closed the shard again, which `TestUpgrade_DivergenceIsFoundBetweenPrograms` showed once the switch had moved its timing.
The switch's descriptor now triggers that poll. A node that is down at the acknowledgement still reports again, which costs a second one.

**Cost.** One rotation, and the greatest recorded lead of a write ID if a client's clock was ever over 2 s fast. A switch of the system shard [refuses write IDs for 5 minutes](write-id-horizon.md). Cursors and write IDs expire and open imports end even if nothing was lost, because no node can know that.
The epochs in references take 4 bytes instead of 1 or 2.

**Limits,** all reasoned.

- A second switch supersedes the first only if groups last over a second on average, and most clocks are right. The default epoch is a minute.
- A leader that still runs the previous program does not switch, so [the commands refuse a mixed cluster](bug-waiver-in-mixed-cluster.md).
- A seal that was already in the log at the waiver may commit first. Its successor then switches only if it needs the waiver too, as it does below 10 nodes.
- A delayed copy of a lost write without an ID is not refused, as it is after a reset.
- A restore that was running keeps its generation, and may have lost keys. Repeat it.
- The catalog does not record the new generation, which is the clock's. A later reset takes a greater one from its own clock.
