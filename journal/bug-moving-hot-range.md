# A flood that moves between ranges exceeds the load ratio

**Open. Found by** an attack on [the relays of a hot shard](hot-shard-relays.md), in the simulator.

**Symptom.** The attacker reads absent keys of one page, and moves to another page every 100 ms. With 192 nodes and groups of 5, A3 is 6.1.
It is 2.0 if a batch counts as one request. With 2,048 nodes and the default groups, those figures are 12.9 and 3.8.
No read missed its deadline, but at 2,048 nodes the slowest took 1.66 s, because some healthy nodes refused reads 1.3 s after the onset. 4,096 nodes were not run.

**Cause.** Coordinators spread the attacked range over all relays. Each would have to fetch that range ten times a second, which
exceeds the members' byte budget for ranges. So the relays name their keys, and A3 counts each of them at a member.

**Options.** A relay could fetch only the pages of its batch. That would pass this test, but not an attack on a whole moving range.
Against that, every relay needs the whole page table, which is the transfer that stalled read replicas.

**Test.** `TestHotShardWithAFullState/moving-page` expects A3 to fail, and requires that no read misses.
