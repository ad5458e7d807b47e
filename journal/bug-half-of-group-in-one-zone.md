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

These are calculations. None was built.

**Tests.** `TestYoungGroupRotatesWithinSecondsOfTheLossAndOfTheReturnOfAZone`, `TestGroupOfTwoZonesRotatesWhenTheThirdReturns` and `TestHalfOfAGroupInOneZoneAcknowledgesNoWrite` in `internal/sim`.
`TestShardSurvivesTheLossOfAZoneAsAnotherReturns` is the expected failure.
