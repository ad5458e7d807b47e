# A flood that moves between ranges exceeds the load ratio

**Fixed for single pages, and open for wide ranges. Found by** an attack on [the relays of a hot shard](hot-shard-relays.md), in the simulator.

**Symptom.** The attacker reads absent keys of one page, and moves to another page every 100 ms. With 192 nodes and groups of 5, A3 was 4.9 to 6.1, and 12.9 with 2,048 nodes. No read missed its deadline.

**Cause.** Coordinators spread the attacked range over all relays. Each would have to fetch that range ten times a second, which
exceeds the members' byte budget for ranges. So the relays name their keys, and A3 counts each of them at a member.

**Fix.** A relay [fetches only what its batch spans](range-spans.md). On 192 nodes, A3 fell from 4.92 to 2.21, and the attack's median from 56 to 25 ms.

**Still open.** If the attack covers 20,000 stored keys at a time, a batch has about one key in each page that it touches. A3 was then 4.4 to 5.3 with a rotation in the window, and no read missed.
Some node must handle each key, and one that has not fetched the range cannot.

| Option, not built | Why not |
|---|---|
| Every relay holds all locations | 410 MB at 4,096 nodes, which takes the members over 4 s (calculated). The named keys of that time alone exceed the ratio. |
| A relay fetches only finer split keys, and forwards each read to a second relay by those | It should meet the ratio. It needs a new message, and adds a request and a chance of a blocked relay to each read. |
| A larger byte budget | The attacker widens the range. |

**Tests.** `TestHotShardWithAFullState/moving-page`. `moving-range` expects A3 to fail, and requires that no read misses.
