# Adding, removing and restarting nodes

The problem: quorum sizes follow the roster, so a careless change stops writes or loses copies. The conditions of the
measurements are those of offboarding.md. The rejected options were reasoned about, not built.

## Adding

Putting 21 entries in the roster of a 3-node cluster makes a put need 13 copies while 3 nodes run. And a new node cannot start
first, because peers refuse it. So a node enters as draining, which counts in no size, and clears that itself once it is
ready. Growing from 3 to 24 nodes under load took 5 s to join and 15 s more to relocate.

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
