# The speed of the bulk features

Single runs of `shiftkv dev` on 8 cores of a busy machine, whose speed varied by 25%. Times are seconds, with the CPU seconds of all nodes in parentheses.

## Every feature, before

| Command | 10 keys | 100,000 of 1 KB | 500,000 of 64 bytes | 100 of 1 MB | 100,000 of 1 KB on 32 nodes |
|---|---|---|---|---|---|
| `import` | 0.03 | 5.5 (10) | 3.1 (4) | 1.3 (3) | 13 (78) |
| `import` over the same keys | 0.03 | 7.7 (12) | 6.3 (11) | 1.3 (2) | 20 (100) |
| `backup restore` | 0.07 | 5.3 (10) | 2.1 (4) | 1.4 (3) | 15 (91) |
| `export` | 0.01 | 2.1 (3) | 2.1 (2) | 0.7 (0.3) | 2.7 (9) |
| `backup create` | 0.02 | 1.7 (3) | 1.6 (2) | 0.4 (0.3) | 2.6 (10) |
| `backup verify` | 0.01 | 0.15 | 0.12 | 0.12 | 0.14 |
| `list` | 0.01 | 0.7 (0.6) | 2.6 (2) | 0.01 | 2.6 (2) |

Through HTTP on 3 nodes, an import of 10 or 900 keys took 11 or 39 ms, a batch of 10 keys 1.4 ms, a listing of 10 or 1,000 keys 1.5 or 3 ms, and a page of a scan 3 ms. Go's `GetMany` of 100 keys took 4.5 ms.

**The worst gap was not on the known list.** Go's `Import` of 30,000 unsorted keys took 25 s on 3 nodes, 15 times as long for each key as the command. On 32 nodes it did not finish in two minutes.
Each request touched nearly every page, and the pages of a shard were rewritten one after another.

## Changes

| Change | Gain alone | Cost |
|---|---|---|
| `Import` sorts 32 MiB at a time | With the next row, 25 to 1.2 s on 3 nodes, and 6.5 s on 32 | After an error, an unsorted run counts as not started. |
| A request rewrites 8 pages of a shard at a time | 900 scattered keys on 3 nodes: 1.02 to 0.39 s. 28 pages in a simulated group of 27: 2.7 to 0.54 s. | 8 pages in memory for each shard in progress |
| 256 values at a time instead of 64 | 5.7 (10.8) to 4.2 (9.0) on 3 nodes, and 14.6 (87) to 12.9 (73) on 32 | |
| 1,024 | 3.9 (8.3), and 11.4 (54) | |
| 1,024 as batched puts, which allow for each other's bytes before they hedge | 3.5 (7.6), and 13.2 (69) in a slower series | The busiest of 32 nodes peaked at 170 MiB instead of 114. |
| **512 as batched puts** | 900 values on 256 simulated nodes with 10% blocked: 11,653 to 4,121 syncs, in the same time | 119 MiB instead of 88, on a smaller input |

Together, in three alternating runs with 100,000 keys of 1 KB on 3 nodes of an idle 32-core machine. The new version also takes 10 processors there instead of 2.

| Seconds | `c3d337a` | New |
|---|---|---|
| `import` | 5.3; 5.5; 6.5 | 3.2; 3.0; 3.7 |
| `import` over the same keys | 8.1; 8.3; 8.1 | 3.1; 3.2; 3.3 |
| `backup restore` | 5.5; 5.7; 5.6 | 2.9; 3.1; 3.3 |

On 32 nodes that share 8 cores, single runs of the three took 10 (55), 12 (65) and 10 (56).

## What remains

- **An import of small values** costs about 25 µs a copy on 3 nodes, in Pebble, datagrams and the event loop, with no dominant part. The command also sorts the whole file first.
  One request for each shard is in progress, so 4 shards use about 3 cores.
- **Listing 10 keys of 128 shards** still costs 83 ms of CPU time, and takes 32 ms. Keys are hashed, so any shard may have the next one, and a current answer needs a barrier in each.
  Datagram system calls and wake-ups were 55% of the profile, and decoding pages 3%. Under load those barriers are shared with reads. Only a stale listing or an ordered index would be cheaper.
- **Keys of 1 KB.** I could not reproduce a seventh. With values of 64 bytes and uniform keys, `c3d337a` fell to 0.39 of its writes a CPU-second, and this version to 0.56, with [an earlier rise of the flush budget](write-cost.md#three-nodes-at-saturation).
  Those runs took 9 s. A page holds 14 such keys, so a large index of them still costs one page rewrite for every few writes.
