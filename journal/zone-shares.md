# Each zone's share of a group, and the faults that groups are sized for

All figures are calculated, for 4,096 nodes and 128 shards.

## Shares

**Problem.** A zone could have 17 of 37 members. Its loss with 2% crashed stalled some shard with odds of 0.48, and `plan` printed 0, because it assumed no crash.
The limit also ignored the zones' sizes. By the code, zones of 90, 5 and 5% put about 20 members on 410 nodes, which an insider can block.

| Option | Verdict |
|---|---|
| The same limit without its slack | 0.0007 for equal zones, but small zones become still better targets. |
| Proportional shares | They tell the insider nothing, but a zone with 40% has 15 members. |
| Even shares, and larger groups to make up for them | An existing cluster's size would change, and its first groups are derived from that. |
| Proportional, with a larger zone limited toward a third while the attack's odds stay within 10^-5 (chosen) | See below. |

| Zones, in % | 33, 33, 33 | 40, 30, 30 | 50, 25, 25 | 40, 40, 20 | 60, 20, 20 | 90, 5, 5 |
|---|---|---|---|---|---|---|
| Mean members | 12.3 each | 13, 12, 12 | 17, 10, 10 | 14.8, 14.8, 7.4 | 22.2, 7.4, 7.4 | 33.3, 1.8, 1.8 |

The cost is that 60, 20, 20 no longer survives the loss of its large zone. The old limit achieved that only with no crash, and by exceeding the attack's odds.

**What the insider learns.** With proportional shares, every node is equally likely to be a member. Fixed counts only lower the variance of the blocked members, wherever the attacker puts its nodes.
Rounding must be random, though: deterministic rounding would always give the 37 largest of 100 racks the members. A limited zone makes the others denser, so its odds are computed against the attacker's best split.

**One rule.** The zones take turns in proportion to their shares. That also divides the share of a zone that is down, and fills it again as its nodes answer. A share outranks a node's load, because a group without a zone is worse than a busy member.

## Tolerated faults

| A zone's loss during an attack on 10% | Members |
|---|---|
| 3 zones, majorities | 795 |
| 3 zones, reads of 31 and writes of 57 | 87 |
| 4, 5, 6, 8 and 12 zones, majorities | 175, 107, 81, 61 and 47 |

Unequal quorums win on size only below six zones, and were not built. Writes, elections and rotations all stop during the double fault, as they need 57 of at most 58 members.
So a read of a key with an undecided write would block, restarted members could not recover, and the group would stay known. Every write would also wait for two whole zones, so the loss of a zone alone would nearly always stop writes, which now resume in 2 s.
More zones keep all of that working with no new commit rule.

**Copies.** For every accepted setting, an object's 16 copies are unreachable with lower odds than its shard may stall (`TestCopiesTolerateTheFaultsThatGroupsDo`), so their count stays fixed.
An object whose smallest regions the insider blocks too has odds of 3 × 10^-8 at 15%.

**Limits.** Groups end at 127 members. One of 119 served and rotated in the simulator with all of its faults at once. The blocked share ends at 20%, because a node suspects its own network at 30%.
A live change only requests a rotation, as a join does. Each descriptor has its own size and k.

**Measured.** `insider-15-percent.yaml` at 64 real nodes, with groups of 23, an epoch of 20 s and an attack of 60 s, missed none of 194,854 reads and no write. 256 nodes were not measured.
