# A returned predecessor serves old values

Open. Found by an independent test of restores: `returned_predecessor_serves_and_saves`.

**Symptom.** All nodes go down, and a successor takes writes. The old nodes start again, return an overwritten value, and save a write that the successor lacks.
An independent test of write IDs (`returned_frozen_cluster_fails_saved_id`) showed that a frozen cluster that returns after `succeed --predecessor unreachable` also resolves a write that the successor has saved as `failed`.

**Proof.** Take two runs in which all nodes lose power, and then reach only each other and a client. In one there is no successor, so they must serve unaided. In the other there is, and they have received the same messages.
So a fence needs either a message that arrives before the first answer, or a witness without which no power loss ends.

| Option | Verdict |
|---|---|
| `cluster retire --accept-data-loss --timeout 1h`, started while the old cluster is down | Tried on three nodes, with a read every 10 ms. It retires the cluster by itself, but 1, 1 and 32 reads were stale in three runs, for up to 0.36 s. The data shards answer as soon as the system shard can commit. |
| The same, and every cold start waits some seconds for it | Not built. It delays the end of each power loss, and helps only if that command runs and reaches the nodes, which a healed partition does not ensure. |
| The successor sends the fence, with a secret from the backup | Not built. Whoever has copied a backup could stop the cluster. |
| Old nodes ask their own public URLs for a successor's list | Not built. One captured address would stop the cluster. If a majority were required, few clients would reach the old nodes anyway. |
| Serve after a long outage only once an operator confirms | A power loss would no longer end unaided. |

**What changed.** The successor [refuses writes](bug-successor-fails-saved-write.md) until the operator states that clients cannot reach the old cluster, and it reports none of that cluster's writes as failed.

**Test.** The expected failure `TestReturnedPredecessorServesNoOldValue`.
