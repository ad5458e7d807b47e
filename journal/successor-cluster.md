# A successor cluster

## Problem

Clients [accept only one cluster's answers](cluster-binding.md), so after a restore into a new cluster every shipped app and every token was refused.
Three things can go wrong in a fix: a staging copy captures production's clients, a client alternates between two clusters, and a revoked token works again.

## How a client learns of the successor

Only the last was built.

| Option | Why not |
|---|---|
| The new cluster reuses the old ID | Released clients would follow, but could not tell the two apart while both run. |
| A header with the predecessors on every response | 33 bytes for each on every read, and no new URLs. |
| A claim signed with a key whose public half is in the list | The key must survive the disaster, and shipped lists have none. It adds nothing either: one node can already replace a client's list with one of a higher version. |
| **Chosen:** `predecessors` in the endpoint list, fetched from a node that answers with another ID or 421 | Nothing on the normal path. A command's first read took 22 ms with the move and 19 ms after it, on loopback. |

The claim is a command of its own, and not a flag of the restore. It cannot be undone, so the operator can check the data first, and a rehearsal that copies the restore command claims nothing.
The restore records its source in the catalog, so the claim needs no second pass over the backup, and works for archives and salvaged files too.

A client counts the writes that it may have sent to each cluster. The first idea, that any ID from before the move is `unknown` instead of `failed`, would have hidden every conflict
from a short-lived process with a carried token: the token names the old cluster, so each such process moves once.

## Where tokens come from

| Source | Verdict |
|---|---|
| The backup | It revives every token that was revoked after it. |
| An export from the frozen cluster | A revocation must stay possible during a restore of hours, and a freeze can be undone, so no file can prove that it is the last. |
| **Chosen:** an export from the retired cluster | Retirement is permanent, and refuses revocations with the successor's ID. |
| An export that any one shard confirms, or the archive's copy | It has every revocation that was complete at its time. It needs a flag, and yields only `write` tokens, because a revived administrator could undo everything. |

An imported record names its creators, which the successor cannot verify. Any administrator could thus plant a token that survives their offboarding, so only the first token may import.

With 40,001 tokens on three nodes, the export took 0.6 s for 11.6 MB, and the import 3.7 s. Creating them had taken 4.5 s. Freezing, succeeding and retiring took 1.05 s each, of which 1 s waits for gossip.

## The planned size

A cluster that starts with 10 nodes got 4 shards, for at most 7,400 writes a second. A required flag would break every script, so `cluster init` asks only on a terminal, and always prints the limit.
Three nodes with the 128 shards of a planned 4,096 were ready after 1 s, and used 57 MB and about 5% of a core each.

## Found on the way

`fetch` repeats a request that gets 421. With `redirect: "error"`, Node.js has not kept the body, and reports a network error. So the JavaScript client never saw the 421 of a write.

`retire` compares the sum of the shards' version counters with that of the restored backup. An archive first took each counter from its newest change, but an import raises the counter beyond the version of its keys, so
`retire` refused a complete archive. A cursor now records the counter whenever it has caught up (`TestRetirementNeedsAnArchiveThatHasCaughtUp`).

A revocation by ID of a creator that the successor had not imported deleted its children, but left no tombstone, so the final import stored it. It now leaves one for the ID (`TestFinalImportOmitsACreatorThatTheSuccessorHasRevoked`).
