# The memory of write results

## The problem

At 20,000 Zipf writes a second, the hottest of 128 shards gets 1,080 (calculated). Every write keeps a result for 19 minutes, merged writes too, because
its client may resolve it. That is 1.23 million results, against a limit of 2^20, of which one token may fill 3/4. At the normal 5,000 writes a second, that shard's
298,000 results already exceeded one token's 262,144 with a `memory_limit` of 256 MiB. Runs of 13 minutes had hidden that.

## Options

| Option | Verdict |
|---|---|
| One result for a merged command | A resolution needs each ID, and must tell a saved write from one that never arrived. |
| A shorter retention for a hot shard | Breaks the 15 minutes of S5. |
| A filter of the IDs | A false positive reports a lost write as saved. |
| Only raise the limit | 1.23 million results take 77 to 91 MB on each of 37 members. |
| Chunks in the varint encoding of snapshots | About as small as the next row, but each of a write's three lookups decodes a chunk (not built). |
| **Chunks of fixed-width rows, without the bytes that a chunk's rows share** | Chosen. It changes no rule and no stored byte. |
| Old results in p-store objects | Also saves rotation bytes ([maintenance-bytes.md](maintenance-bytes.md#what-would-meet-the-gate)), but a retry would need a lookup outside the state machine. Not built. |

18 bytes of a result are random: 10 of its ID, and its fingerprint. That is the limit without a change of what is promised.

## Measurements

`TestResultTakesAtMost32Bytes`, and three alternating runs of `BenchmarkResultOfAWrite` on a busy machine:

| | B-tree of results | Chunks |
|---|---|---|
| Heap of a result, bytes | 62.7 | 25.5 |
| The same with failures and deletions | 74.1 | 29.4 |
| Three lookups and an insertion, µs | 1.3, 1.3, 1.4 | 4.0, 4.0, 4.6 |
| Budget of a result, bytes | 96 | 56 |
| Most results of a shard | 2^20 | 2^21 |

A write costs about 330 µs of CPU on three nodes, so the three insertions add 2.5% (calculated). Log entries of formats 1 to 6 replay with the old limit.

One token's 1,080 writes a second need a limit of 1.64 million, and so a `memory_limit` of 704 MiB at three groups a node (calculated). Before, no memory sufficed.
With 256 MiB that token gets 449,000 results, or 394 writes a second.

## A wrong guess

The first budget was 36 bytes, just above the heap size. But a log is compacted only once it is as large as the snapshot, so each result allows 23 more
bytes of log in memory. The old budget of 96 had covered that by accident. No run has measured a real process with a full table of the new size.
