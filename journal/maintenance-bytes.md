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
