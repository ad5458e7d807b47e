# Adding, removing and restarting nodes

The problem: quorum sizes follow the roster, so a careless change stops writes or loses copies. The conditions of the
measurements are those of offboarding.md. The rejected options were reasoned about, not built.

[copies.md](copies.md) has since replaced the relocations and the scan of every key that this entry describes.

## Adding

Putting 21 entries in the roster of a 3-node cluster makes a put need 13 copies while 3 nodes run. And a new node cannot start
first, because peers refuse it. So a node enters as draining, which counts in no size, and clears that itself once it is
ready. Growing from 3 to 24 nodes under load took 5 s to join and 15 s more to relocate.

## Growing from 16 to 256 nodes

The options in this section were built. The runs had 256 processes with `GOMAXPROCS=1` on 8 shared cores, 5,000 imported values,
and the checked load of operations-runs.md at 110 reads/s and 10 writes/s. All 240 new nodes started at once. No run lost a write
or returned a wrong value.

| When `node add --wait` returned | Before | After daec52a |
|---|---|---|
| Members of a group, expected 25 | 17 | 25 |
| Values with fewer than 16 copies | 17 | 0 |
| Nodes that hold an old value | 157 | 256 |

Joins relocated data only up to 17 nodes, but the copies that a write needs rise up to 30. And data stayed on the oldest nodes,
which are publicly known. Relocating after every join would move all data for one more node. Relocating at each power of two
keeps data on more than half of the nodes. `status` said nothing about the shard count, and now does.

The next run missed reads. `perf` showed a third of the CPU time in rewriting the cluster file, which every node did every 1.5 s.

| Version | 240 joins, s | CPU of all nodes, s | Reads that missed 2 s |
|---|---|---|---|
| daec52a | 83, 70, 72, 65 | not taken, 586, 605, 550 | 255, 438, 119, 187 |
| Debounced rewrites (chosen) | 13, 12, 15 | 190, 166, 188 | 0, 0, 0 |
| The same, and attempts paced by their duration (e1f7765) | 15, 27, 32 | 179, 227, 270 | 0, 0, 5 |

The versions ran alternately. Wrong guess: that conflicts between conditional updates of the catalog were the main cost. Pacing
also slowed `node rekey` on 256 nodes from 61 s to 86 s, and 5bf78d8 removed it.

With 40,000 tokens, each new node also downloads them all, and each attempt to join decoded them all on the event loop.

| Version, with 40,000 tokens | 240 joins, s | CPU, s | `node rekey` on 40 nodes, s |
|---|---|---|---|
| 5bf78d8 | 67 | 685 | 22 |
| Tokens decoded on demand (83fd2a6, chosen) | 27, 25, 29, 30, 27 | 340 to 379 | 11 |
| The same, and a node sends one whole catalog every 2 s at most (not committed) | 39, 35, 36 | 330 to 363 | |

These runs missed 42 to 1,663 reads. The rate limit was a second wrong guess: the errors said "in 0 attempts", so the Go client's
new congestion window had never sent those reads. Clients then ran side by side, each with 4,400 to 5,700 reads a run:

| Client commit | Missed with the window | Without it (46bfb58) | With a changed window |
|---|---|---|---|
| 16779e5 | 335, 502 | 0, 0 | |
| 327a4cd | 340, 238 | 0, 3 | 48, 110 with a minimum of 32 |
| c29bf39 | 196 | 0 | 1 with a minimum of 250 calls/s times the p90 latency |
| c29bf39, no tokens, 4,200 reads | 2 | 0 | 0 with the same |

The last minimum turns the window off for a client under 250 calls/s. `d096a18` adds a rate floor instead (`journal/overload.md`). With
it the same run missed 1 of 7,392 reads, and the client without a window 0 of 7,264.

## Under attack

nftables dropped the packets of 6 of 50 nodes, while the roster went to 60 and back to 54. A fixed set had the system shard's leader
and 5 more of its members, and a moving set changed every 5 s. Each run added 8 nodes, replaced 2, replaced 1 at its address, and
removed 4. With a fixed set, one replaced node and one removed node were blocked. The load was 220 reads/s and 20 writes/s.

| Commit | Blocked | Add, replace, replace at the address, remove, s | Reads that missed 2 s |
|---|---|---|---|
| 46bfb58 | Fixed, every port | 4, 22, 15, 19 | 0 of 14,605 |
| 46bfb58 | Fixed, peer port | 4, 26, 15, 18 | 0 of 14,615 |
| 327a4cd | Moving, every port | 2, 29, 26, 27 | 825 of 19,124 |
| 327a4cd | Fixed, peer port | 5, 23, 19, 17 | 1,337 of 14,326 |
| d4fef3c | Moving, every port | 3, 31, 15, 20 | 0 of 17,088 |
| d4fef3c | Fixed, peer port | 7, 17, 12, 18 | 0 of 13,487 |

The first misses at 327a4cd had 0 attempts, as above. Four more runs at c29bf39, with two or three clients at half the rate each,
missed none. In all ten runs every node change succeeded, and no write failed or was lost.

## Removing

| Evidence that nothing depends on the nodes | Verdict |
|---|---|
| Every placement is newer than the start of the drain | Necessary, but rests on clocks and on gossip. Going from 24 to 3, a put with the old roster misses all three survivors 2.8% of the time (calculated). |
| Remove fewer than half of the copy count in each round | Safe, but removing 100 nodes would relocate all data 15 times. |
| Read the holders of every key | Chosen, on top of the first. It reads each page once, far less than the relocation before it. |

The scan does not see a page that has no live record of its own, which only the placement times cover. The drain also raises
each shard's catalog floor, so a coordinator must learn the new roster before it can commit a write.

The status does not say whether a group is established, and until then it needs its predecessor's members. A second rotation
makes the predecessor free of draining nodes too. Going from 24 nodes to 3, with two of the 21 killed, took 10 s. Over the
whole run no read missed or was stale, and none of 2,680 writes failed.

## ok-to-stop

The first version checked only that each group keeps majority + k active members. A rolling restart of 20 nodes passed with it,
in 30 s and with no missed read. But groups are drawn again from the nodes that answer. If restarted nodes did not come back,
the groups of a large cluster would stay healthy while the loop took down every holder of a value. It now also limits the nodes
that are down to the 12% that the copy count is sized for.

## Where the checks live

The checks had grown in three packages: as methods of the API's documents, in the command line, and in the administration service. The limit on replacements existed twice.
They are now pure functions in `server/safety`. Evaluating a stop wholly on a node was rejected: the check also uses what the operator's machine sees at the public URLs,
and `reserve-stop` would have refused requests that it is documented to accept.

## Cluster gauges

A full status on each scrape of each node is nodes times shards barriers. Letting the system shard's members report would
reveal that group through a metric, and fixed reporters can be blocked. Each node instead surveys at an interval of 5 s times
the node count, from a random phase.

## Repeating an addition after a key replacement

A repeated `node replace` was recognized by the node's current key. After an offboarding it therefore put the retired key back, and
locked the node out. The catalog now has a record of the key with which each node entered. Earlier releases store and ignore it.

| Rejected option | Reason |
|---|---|
| A field in the roster entry | Changes format version 1. |
| Refuse while the node answers | Still restores the key of a node that is down. |
| Record every retired key | Grows with each offboarding, and a full catalog would then block key replacement. |

`cluster export` fails after a full restart without a quorum, which is when a node that missed a key replacement needs it.
Authorizing it from the disk would let an old disk accept a revoked token, so the error and the runbook say to copy a peer's file.
