# The archive of a continuous backup

## Problem

One stolen token overwrote 10,000 records in 15 s. The only remedy was a full restore, which closed the cluster and reverted genuine writes.
The archive must hold a base of 200 GB and 20,000 changes a second, survive a crash at any byte, and find a few keys without reading everything.

## Design

The rejected options were reasoned about, and not built, unless they have a figure.

| Question | Choice | Rejected |
|---|---|---|
| Storage | Immutable files, and one manifest whose replacement is the commit | A Pebble database admits one process, so `history` could not run beside `follow`. A log without a committed size cannot tell damage from a torn tail. |
| Base | `backup create`, while the feed continues | The feed's current keys would be resumable, but need a second format, which `salvage --fallback` could not read. The cost: an interrupted base starts again. |
| Later bases | Another scan | Merging locally spares the cluster, but is a second mechanism, and cannot replace a damaged base. |
| Index | An SSTable for each file, derived from it, with a checksum for each byte range | The frames' running hash allows no random access. Hashed keys allow no prefix query. |
| Recreating a deleted key | An import run that starts before the undo reads the feed's end | With `If-None-Match: *`, the integration test revived a key that its owner deleted during the undo. |
| A base that may have the forged value | It counts as the earlier state unless it equals a change at or below its `shard_versions`. | Times are from different clocks, and imports commit old versions. |
| Descendants | The follower keeps every token that it has seen, and the undo uses the matcher of `token revoke`. | The cluster forgets a revoked token's creators. |

## Measurements

The machine had 32 cores and other load.

`BenchmarkLargeArchive` has a base of 1 GB, 2 GB of changes by 40,000 tokens, and 10,000 forged random keys, all in the page cache.
The follower wrote 442,000 changes a second, and 212,000 with indexes. `verify` took 2.9 s, `history` 1.0 s and a prefix 0.9 s.

| Planning the undo | Time | Read |
|---|---|---|
| Two seeks for each token in each segment | 4.6 s | 2,091 MB |
| One pass over the token terms | 2.2 s | 939 MB |
| And concurrent ranges of keys | 1.4 s | 941 MB |

The pass costs about 45 ms for each segment since `--since`. No archive above 3 GB was measured.

On one node with 500,000 keys, the follower kept a lag of at most 1.1 s at 7,600 writes/s, which was all that the load reached. It used 12 µs a change and 132 MB.
A dry run over 205,000 keys took 5.7 s and 653 MB, and a restore of a point in time 38 s and 566 MB.

## The mirror's lag

`scenarios/mirror.yaml` had no violation of C1 or C2 in any run, and always ended equal to the cluster.

| Follower | Seed | Kills | p50 | p99 | Maximum |
|---|---|---|---|---|---|
| First | 1 | 15 | 0.58 s | 4.04 s | 8.7 s |
| First | 2 | 25 | 0.77 s | 4.62 s | 9.0 s |
| First | 3 | 13 | 0.65 s | 2.65 s | 6.5 s |
| First | 4 | 16 | 0.68 s | **6.82 s, failed** | 13.2 s |
| Present | 4 | 16 | 0.48 s | 2.44 s | 8.8 s |

In the failed run, the archive's complete time stood still for the 5 s before the kill of all nodes, so those writes waited for the cluster's return.
The first follower committed only when a batch arrived, so most parts of the feed waited 500 ms for the next poll. It also checked its role
in a request of its own at each start, which a blocked node delays by 1 s, and let the check of write IDs delay a commit by 500 ms.
The three changes were measured only together, and only once. Kills just before an outage of the cluster can still exceed the gate.

`scenarios/mirror-gap.yaml` reported one gap with 9,687 writes, and missed none outside it. A follower with a planted omission failed C1 and C2.

## Wrong guesses

- Checking the newest write ID in the background left the last changes unchecked, so a restore into another cluster waited 5 minutes. The check now precedes the commit.
- The matcher of `token revoke` selects the caller's own token if the stolen one created it. A repeated undo then reverted the first.
