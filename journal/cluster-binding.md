# Binding answers and versions to the cluster

## Problem

A node of a second cluster took over one address of a first. 15 of 40 reads through the command line returned the second cluster's value.
Every cluster counted versions from 1, so a recreated one answered 304 for a different value. The JavaScript client accepted the answer to another request.

## Where a client learns the ID

| Option | Result |
|---|---|
| A required setting | It breaks every existing program. |
| An optional setting alone | The documented set-up would stay unprotected. |
| A majority of the endpoints | Each cold read needs two nodes, and two endpoints have no majority once one is down. |
| The first answer | Wrong as often as before for a one-shot command. Kept for a client that has nothing else, because it then never mixes two clusters. |
| **Chosen:** in what users already hand to a client | The token, `cluster.json` and the endpoint list. 80 of 80 reads and 20 of 20 writes were then right. |

A request names its cluster too, so that the other one does not apply a write even if it knows the token. In a browser, a read's request ID is in the
query, because a header costs a preflight. A write's is in a header, because a new URL would miss the cache of preflights.

## Versions

| Option | Why not |
|---|---|
| The cluster's ID in the `ETag` | An `ETag` must stay a decimal version. |
| A random first version | It would not grow when a cluster replaces another. |
| The generation of the clock | Two clusters of one minute repeat versions, as two restores did. |
| **Chosen:** the generation, the millisecond of creation, and 24 bits of the ID | Clusters that are a second apart start 1.6 × 10^10 versions apart. Restores use the same offset. |

The cost is that every version exceeds 2^53. The start is a field of the cluster file, because members of an existing cluster must keep deriving the
same first state. The reset of one lost shard has no offset: two clusters that reset the same shard in the same minute repeat versions.

## Other wrong answers found on the way

A proxy that ends a response by closing the connection could truncate a value unnoticed, and one that compresses changed the size that `head` reported.
`Shiftkv-Size` covers both. The JavaScript client took a rounded `number` as a version.
