# Who runs a value offload

## The problem

A trace of [a shard with most writes](bug-hot-writes-exceed-load-ratio.md) showed its leader sending 5 to 10 MB/s of appends, and up to 11 MB/s more of offloaded copies, on a link of 12.5 MB/s.
Each fresh value crossed that link 26 times in appends, and 16 times as a copy. The bursts stalled commits and barriers, so the relays of that shard hedged.

## Options

All figures are simulated, on one seed. The leader's bytes are from the test below, and the datagrams from `TestWriteCost`.

| Option | The leader's copies, as a multiple of the written bytes | Datagrams a write | Verdict |
|---|---|---|---|
| Before | 11.1 | 48.9 | |
| The leader sends each batch of 48 KB to a random node (commit "Send each batch of a value offload to a random node") | 0.7, with those batches | 51.7 | The batches no longer share bundles. |
| **A random member offloads from its own state** | 0.5 | 49.0 | Chosen. It needs format 8. |
| A fixed follower starts offloads by itself | Not built | | The leader could not tell a slow follower from a blocked one. |

The member needs no barrier. A stale record matches no current version, so its copies become garbage, as they do when a write overtakes an offload. The member draws the ID, so a duplicated request leaks no copies.

With one shard taking nine tenths of the load on 256 nodes, six seeds had a p99.9 of reads of 363 to 438 ms, against 446 to 692 ms. The later runs also have [the pacing of bulk messages](bulk-window.md), so that is not this change's gain alone.

**Cost.** An offload takes a probe and a request more. If its member fails, the next one starts up to 8 s later. The total bytes are unchanged, so [A6](bug-maintenance-exceeds-limit.md) gains nothing.

**Test.** `TestLeaderSendsFewCopiesOfOffloadedValues`.
