# Maintenance bytes

## The problem

At 4,096 nodes a node may receive 300 KB/s for maintenance, and the goal is 100. `shiftkv plan` calculated 326: 212 for
rotation, 102 for flushes and 12 for relocation. A rotation copies a shard's whole state to 37 nodes every 60 s, so each
megabyte of state costs every node 38 KB/s. A smaller `recent` shrinks the state, and makes each flush carry fewer writes.

## Method

**The figures are simulated for one shard, and scaled to a node by calculation. Nothing was timed.**
The code and the result of every run are in `experiments/` at commit dd557cc, as patches to 294c35f. A later commit removes them.

The simulator runs one shard of the full scale on 128 nodes: a group of 37, and 780,000 keys of 64 bytes in pages that are
75% full. A key is a 37-byte path and random letters. Values have real references and no copies. Writes are uniform
overwrites, the worst case for flushes. They arrive 8 times as fast as the real 19.5 a second, and their results expire 8
times as soon, which keeps the size of the state. After a warm-up of at least 25,000 writes, a run counts the maintenance
payload of 9,400 writes, and then of one rotation, in which each new member received exactly one snapshot.

A node's share is a sixteenth of a shard's traffic. The total adds 12 KB/s for relocation (calculated). It is the mean over
nodes, and leaves out packet headers, and about 10 KB/s of gossip and heartbeats (roughly calculated).

## Options

Each row changes one thing from the first, unless it names two. Other page sizes keep the flush budget at the same bytes.
The first two rows are the mean of three seeds, with the worst in parentheses, and the others are one seed. Write results
add 0.72 MB to every state.

| Option | Page table, MB | `recent`, MB | Writes a flush | Rotation, KB/s | Flush, KB/s | Total, KB/s | With a compressed snapshot |
|---|---|---|---|---|---|---|---|
| Before: 16 KiB pages, whole keys | 2.08 | 2.41 | 3.3 | 199 | 74 | 285 (287) | 225 |
| **Shortest separator** | 1.52 | 2.45 | 3.4 | 179 | 72 | 263 (265) | 210 |
| 8 KiB pages | 4.17 | 2.49 | 2.2 | 282 | 55 | 348 | 259 |
| 32 KiB pages | 1.05 | 2.47 | 5.8 | 162 | 83 | 257 | 209 |
| 64 KiB pages | 0.53 | 2.41 | 10.8 | 141 | 89 | 241 | 200 |
| Half the flush budget | 2.08 | 1.25 | 2.2 | 155 | 112 | 278 | 231 |
| 1.5 times the flush budget | 2.08 | 3.74 | 4.9 | 250 | 50 | 312 | 237 |
| Separator and 32 KiB | 0.77 | 2.47 | 6.0 | 152 | 80 | 244 | 200 |
| Separator and 64 KiB | 0.39 | 2.39 | 10.3 | 135 | 95 | 241 | 202 |
| Before, pages 98% full | 1.60 | 2.19 | 3.9 | 172 | 82 | 265 | 214 |
| Before, 39-byte keys | 1.55 | 2.24 | 4.0 | 172 | 61 | 245 | 189 |
| Before, Zipf 0.99 writes | 2.08 | 2.43 | 8.4 | 200 | 29 | 240 | 180 |

The last column applies DEFLATE at level 1 to the snapshot that was sent. Level 6 saves 2 to 4 KB/s more. The column is
about 10 KB/s too low (calculated), because the IDs of 128 nodes compress better than those of 4,096.

**A two-level page table was calculated, not built.** It moves the 1.52 MB of rows into about 120 pages of the p-store, which
saves 58 KB/s. If each flush rewrote one of those, flushes would double and cost more than that. With 1,500 changed rows
buffered in the state, the buffer costs 7 KB/s and its flushes 3, for a total of about 215.

## Choice

| Option | Decision |
|---|---|
| Shortest separator | Adopted: 22 KB/s for ten lines, with no change of format. It saves little if keys differ only at their end |
| Flush budget | Unchanged. The minimum is flat: half the budget saves 7 KB/s, and needs 50% more flushes |
| Larger pages | Not adopted. 32 KiB saves 19 KB/s more, but a page is fetched whole after three lookups, and one lost fragment loses it. That cost to reads was not measured |
| Compressed snapshot | The next step if one is needed: 40 to 50 KB/s. It changes the wire format, and adds CPU to each rotation |
| Two-level page table | Not built. It gains about as much as compression, for a second kind of flush and a further hop in a cold read |

The gate is met on the mean, with about 10% to spare. The goal is missed, and none of these options reaches it: with 16 KiB
pages and no page table at all, the best budget leaves about 195 KB/s (calculated). An epoch of 120 s would give 174
(calculated), and double the time for which a group is exposed.

## Wrong guesses

- The model had a flush carry twice a page's mean number of buffered records, 2.4. It carries 3.3: a page that is flushed at
  k records holds (k-1)/2 on average. With that corrected, `shiftkv plan` gives 74 KB/s for flushes, as simulated, and 297 in
  all. It stays an upper bound, since it assumes whole keys in the page table.
- Filling pages at import was proposed as a free gain. It saves 27 KB/s of rotation and adds 7 to flushes, and lasts only
  until inserts split the pages.

## The model of `shiftkv plan`

| Figure | Model |
|---|---|
| Live data on disk | Copies × (values + records). Provide twice that, for compaction and for copies that await deletion. |
| State of a shard | The page table with pages 75% full and a whole key in each row (an upper bound), the write buffer, and 19 minutes of write results |
| Reads | No cache hit: a value goes from a holder to a member, and then to the coordinator |
| Writes | The value to every holder, and its record to every member |
| Rotation | The state to every successor, once an epoch, in an encoding that omits what an item shares with the previous one (assumed: half of a key) |
| Flush | One page read and written to every holder, for twice the mean number of buffered records of a page, plus one |
| Relocation | All data read once and written to every holder, once a period |

For 40,000 values of 1 kB on 16 nodes, the model gives 804 MB of disk, and `du` showed 827 MB after the import.

## Four times the writes

At 20,000 writes a second on 4,096 nodes, `shiftkv plan` gave 654 KB/s, and 303 on 16,384 nodes with a billion keys. The default is now 128 shards for 4,096 nodes.

`TestMaintenanceBytes` simulates one shard at its real size and rate: 80,000 overwrites to warm up, and then four rotations. Its pages are 98% full, while `plan`
assumes 75%. So it has more flush bytes and fewer rotation bytes, and the totals agree within 10%. Each figure is one seed, in KB/s a node, with 12 to 14 of calculated relocation, and without gossip.

| Cluster and writes | Version | Rotation | Flush | Total | `shiftkv plan` |
|---|---|---|---|---|---|
| 4,096 nodes, uniform | Before | 174 † | 528 | 714 † | 654 |
| | Packed pages alone | | | not simulated | 565 |
| | Larger budget alone | | | not simulated | 573 |
| | **Both** | 225 † | 301 | 538 † | 512 |
| 4,096 nodes, Zipf | Before | 165 † | 265 | 442 † | |
| | **Both** | 201 | 143 | 355 | |
| 16,384 nodes, uniform | Before | | | not simulated | 303 |
| | **Both**, of which only the pages apply | 125 | 131 | 270 | 279 |

† The first version of the test missed that 29% of a successor's members among 128 nodes already have the state. These rows divide its rotation bytes by 0.71.

At the normal 5,000 writes a second, `plan` falls from 256 to 233. **4,096 nodes at four times the writes still miss the gate.** 16,384 nodes meet it with little slack, since
their gossip of descriptors adds about 17 KB/s (calculated).

| Change | Cost |
|---|---|
| A page stores its keys' common prefix once, and its records without the wire encoding's framing: 8,792 bytes for 70 records instead of 12,393. | A lookup takes 0.73 to 0.93 µs instead of 0.59 to 0.81. Pages hold the same records, so a fetch has fewer fragments and the cache more pages. Keys without a common prefix gain about a tenth (calculated). |
| The budget of `recent` rises with the square root of the write rate, which the count of results measures. | 34,000 records instead of 17,400 on each member. The increase is limited to a twelfth of the memory for results, and the budget to 6 MiB, below the start of quotas. |

### The limit of this design

Everything here is calculated, for uniform writes at 4,096 nodes. A shard has P pages and w writes a second. A flush moves F bytes, and a buffered record costs c bytes a second
in rotations. Flushing at k records costs wF/k + Pc(k-1)/2, whose minimum is √(2wPFc) - Pc/2. PF is 17 times the size of the index at any page size, so only the square root of that size helps.

| Part | KB/s |
|---|---|
| 16 copies of each value | 82 |
| 19 minutes of results, 37 times a minute | 79 |
| Page table | 47 |
| Relocation | 11 |
| Flushes and `recent` at the best budget, 9 MB | 258 |
| Total | 477 |

| Option | Gain, KB/s | Verdict |
|---|---|---|
| A budget above 6 MiB | 12 at 8 MiB | Leaves too little room below the limit of `recent` when flushes stall. |
| Pages of 24 KiB | About 8 | Undoes the smaller fetches. |
| 12 copies of a page | About 35 | With its roots and regions blocked, a page would have 4 unknown copies instead of 8. |
| A flush that keeps its holders, and sends only the change | About 170 | A key written after the cutoff would be on known nodes, which breaks A1. |
| Fingerprints of 4 bytes | 14 | Weakens the check of a reused ID for little. |
| An epoch of 120 s | About 110 | An operator's choice. It doubles the exposure of a group. |

### What would meet the gate

No single change does, because the first four parts are already 219.

| Design, not built | Gain, KB/s | What it changes |
|---|---|---|
| Each row of the page table gets a small delta object, which a flush rewrites. The page is rewritten after about 20 records. | About 130 | A lookup needs two objects. Repair, refill, collection, salvage and imports must all follow both. |
| Results older than two minutes move to immutable objects. | About 70 | A late retry or a resolution must bring proof from such an object into its command. |

Together they give about 310, and a two-level page table the rest. Each touches the rules that keep data or S5 safe,
so they need a design of their own.

### A second look

Nothing was built, because no simple change is left. The figures are calculated.

| Option | Verdict |
|---|---|
| Compress the snapshot | Its items are already coded as differences. What remains is digests, seeds, holders, IDs and fingerprints, which are random. |
| Delta objects alone, or old results in objects alone | 408 or 468 KB/s. Either changes the rules of durability or of S5, and still misses the gate. |
| Count the 16 copies of each value as write traffic | 82 KB/s less on paper, and not one byte less on a link. |
| An epoch of 120 s | About 430 KB/s, which misses too. |

A new run of the uniform case gave 519 KB/s: 207 for rotation and 300 for flushes. That is 4.2 Mbit/s, and the writes' own appends bring a node about 230 KB/s at that rate. With the change feed, it is 535 KB/s, and 230 at the normal rate. More nodes are the remedy that exists: 16,384 meet the gate with five times the keys.

## The busiest node

Every figure above is that of the mean node, and A6 counts the busiest. On 4,096 real nodes with 50 million keys, those were 75 and 239 KB/s. With 200 million keys and the changes below, they were 110 and 248. Both runs were invalid.

### The parts

`TestMaintenanceBytes` now counts each page with the references of the real cluster, because its filler was larger and its node IDs are shorter. The parts of a state are from one captured transfer.
Each column is one seed with uniform writes, after the two changes below.

| KB/s at the mean node | 5,000 writes a second | 20,000 |
|---|---|---|
| Page table | 31 (1.61 MB) | 31 (1.59 MB) |
| `recent`, with 0.2 to 0.3 MB of fresh values | 42 (2.19 MB) | 82 (4.27 MB) |
| Write results | 18 (0.94 MB) | 71 (3.68 MB) |
| Change log | 1 (0.07 MB) | 1 (0.06 MB) |
| Entries after the snapshot, and any repeated pieces | 3 | 18 |
| Flushed pages | 73 | 191 |
| Copies of values and segments, replies and proposals | 24 | 91 |
| Relocation (calculated) | 11 | 11 |
| Total | 204 | 496 |

At four times the writes, the last three parts are 293 KB/s, and reach all nodes evenly. So no change of the rotation can meet the gate there.
A leader receives a further 26 or 95 KB/s of replies and proposals, and a node leads 3% of the time.

### Each change alone

The sizes are of the captured states in each encoding, and of the page of `BenchmarkFindRecord`. The rates are calculated from them.

| Change | Size | KB/s less at the mean node, at the two rates |
|---|---|---|
| **A change of the tail omits a record that `recent` has.** A loaded state then also keeps one copy of each fresh value, not two. | A state of 5.33 MB loses 246 KB, and one of 10.35 MB 329. | 5; 6 |
| **The IDs of holders have 12 bits at 4,096 nodes, not 16**, in pieces, segments and pages. | Those states lose 275 and 414 KB, and a page of 8,792 bytes 490. | 10; 19 |

So the earlier code has 218 and 522 KB/s by this method. The rest of the difference from 230 and 535 is the method's.
A lookup in a page took 0.82 to 1.01 µs against 0.59 to 1.27, in three alternating runs on a busy machine.

### States at the busiest node

A model draws 129 groups of 37 from 4,096 nodes, each every 45 to 75 s, without faults. The mean node receives 2.3 states in 2 minutes, and 11.5 in 10. Each row is the mean of ten seeds.
A node's **debt** rises by one for each state, and falls with every rotation in the cluster, by a factor times the mean node's share of it.

| A node comes last with | Most states in 2 minutes | In 10 minutes | Nodes that come last |
|---|---|---|---|
| No limit | 9.7 | 25.5 | None |
| **3 groups, as built** | 6.3 | 20.6 | 10.3% |
| Also a debt of 4, with a factor of 1.25 | 6.0 | 18.4 | 11.0% |
| Also a debt of 4, with a factor of 1.1 | 6.1 | 17.0 | 13.9% |
| Also a debt of 3, with a factor of 1.1 | 6.0 | 16.0 | 18.1% |
| 2 groups | 5.0 | 16.9 | 37.9% |

So the busiest node has 1.8 times the mean rotation over 10 minutes, and 2.7 times over two. With a full `recent` at the normal rate, that is about 280 and 370 KB/s without gossip or leading (calculated).
With the emptier pages that `shiftkv plan` assumes, the first is 330. The harness starts with an empty `recent`, so its runs show less. **A6 has no margin in the steady state of uniform writes.**

| Option, not built | Gain at the busiest node, KB/s (calculated) | Why not |
|---|---|---|
| A limit on the debt | 18 to 38 over 10 minutes, and at most 12 over two | An insider knows the debts, which last several epochs, and blocks only other nodes. The odds of a stall are 3.8 in a million against a limit of 10, and about double if 4% more nodes come last. |
| A debt that falls with time | The same | A moving block halves the life of groups, and so puts most nodes over the limit. Those that the attacker has just blocked would then be drawn first. |
| Three quarters of the budget of `recent` | 2 | The flushes take back what the rotation saves. |
| Digests of 16 bytes | About 30 | It weakens the check of every copy. |
| Derive holders from the seed, and send only the exceptions | About 40 | A stored state or page would depend on the roster of each placement. |

Wrong guess: that 535 KB/s was the busiest node's figure, and that a limit on its states would thus meet the gate.
