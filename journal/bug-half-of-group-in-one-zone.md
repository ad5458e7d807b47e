# A group kept half of its members in one zone after the other nodes had returned

**Found by** a review of `LimitZones`, and shown in the simulator.

**Symptom.** With one of three zones of 8 nodes down, a group shrinks to the other 16. After that zone had returned, the loss of another still stopped the shard, until the end of the epoch.
No write is lost and no read is stale: half of a group is no majority.

**Cause.** Only missing or restarted members caused an early rotation, and this group has none.

**Fix.** The leader of a shrunken group with a critical zone probes three other nodes outside it each second. The group rotates once one accepts and it is 10 s old.

**Cost.** Those probes, and one more rotation.

**Open.** A zone that fails before that rotation stops the shard until it returns. While two zones run, one has at least half of any group of running nodes.
Not rotating would leave the group known to an insider for the whole outage, and so would keeping the silent zone's members. Both were rejected.

**Tests.** `TestGroupOfTwoZonesRotatesWhenTheThirdReturns` and `TestHalfOfAGroupInOneZoneAcknowledgesNoWrite` in `internal/sim`.
`TestShardSurvivesTheLossOfAZoneAsAnotherReturns` is the expected failure.
