# A group kept half of its members in one zone after the other nodes had returned

**Found by** a review of `LimitZones`, and shown in the simulator.

**Symptom.** With one of three zones of 8 nodes down, a group shrinks to the other 16. After that zone had returned, the loss of another still stopped the shard, until the end of the epoch.
No write is lost and no read is stale: half of a group is no majority.

**Cause.** Only missing or restarted members caused an early rotation, and this group has none.

**Fix.** The leader of an uneven group probes three nodes of the unfilled zones each second. The first fix rotated once one accepted and the group was 10 s old.
The group now rotates at any age, but only to a [more even](zone-shares.md) successor, which bounds the rate. With zones 30 to 150 ms apart, a successor leads 2.8 to 3.3 s after the return (6 simulated seeds).

**Cost.** Those probes, and one more rotation.

**Open.** A zone that fails before that rotation stops the shard until it returns. While two zones run, one has at least half of any group of running nodes.

| Option to close it | Verdict |
|---|---|
| Do not rotate during the outage | The insider keeps its knowledge, and [no restarted member recovers](bug-restarts-after-zone-loss.md). |
| Keep c of the silent zone's members, which vote without the state | With c = 6 of 37, the second loss leaves 21 or 22 members, and 2% crashed stall some of 128 shards more often than not. c = 12 is the group that did not rotate: it tolerates 6 faults instead of 17 for the whole outage. Neither helps if the zone lost power, because its members must then recover. |
| A majority of zones, each with a majority of its members | An attacker needs 14 members instead of 19, and Raft's commit rule would have to be replaced. |

These are calculations. None was built. The returned zone has no state and no vote, so it cannot decide whether the silent zone is lost or only serves its own readers.

**An attempt to shorten it.** The leader notices the return up to 1 s late. The commit "Probe a lost zone ten times a second, and end a verified round at once" removes that delay.
Each cell has 96 shards of 48 idle simulated nodes, with zones 30 to 150 ms apart.

| Shards that stop if the second zone fails after | 1 s | 1.5 s | 2 s | 3 s |
|---|---|---|---|---|
| **One round of probes a second** | 64 | 26 | 0 | 0 |
| Ten | 44 | 0 | 0 | 0 |

Under the design load, the first row's successors were known after a median of 1.7 s, and at most 3 s. The faster probes were not kept: they save half a second of a rare double fault,
but start the state transfers of every return in the second in which [the zone's clients send their backlog](zone-loss.md#the-work-of-a-return).

**Tests.** `TestYoungGroupRotatesWithinSecondsOfTheLossAndOfTheReturnOfAZone`, `TestGroupOfTwoZonesRotatesWhenTheThirdReturns` and `TestHalfOfAGroupInOneZoneAcknowledgesNoWrite` in `internal/sim`.
`TestShardSurvivesTheLossOfAZoneAsAnotherReturns` is the expected failure.
