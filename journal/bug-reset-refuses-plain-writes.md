# A reset shard refused every write without an ID

Fixed. [The fix for delayed copies](bug-reset-forgets-earlier-requests.md) caused it. The reproductions that send a plain `PUT` after a reset found it, such as `core/reset_lowers_version` and `safety/removed_nodes_return`.

**Symptom and cause.** For 16 minutes each such write got 428, because the reset dropped the results by which a shard recognizes a proxy's copy.

**Fix.** A reset keeps the results of its source. Each lost result is later than every kept write, so a copy of that request can undo only a write from after the reset.
The shard records its version at the opening, and a marker for each key that is deleted afterwards, because a flush drops tombstones. It accepts the write of any other key. These refusals must stay:

| Case | What a copy could do |
|---|---|
| The key has changed since the reset. | Undo that change |
| The request has a condition. | Become visible after a lost 412 `failed` |
| A client has resolved a derived ID in the last 16 minutes. The catalog records that minute first. | Become visible after a lost cancellation |
| The reset kept no state as new as the backup, or another restore followed. | Undo a write whose order is unknown |

**Cost.** In those 16 minutes a write without an ID reads its key's page, and a deleted key takes one more result. Resolving a derived ID needs the system shard, for at most one commit a minute. So does one client ID in 60,000, which ends a minute too.

**Later.** [A derived ID cannot be resolved](writes-without-an-id.md) from format 7 on, which removed the third row and its commits.

**Tests.** `TestResetRefusesOnlyTheWritesWithoutIDThatMayUndoAnother` and `TestLostShardIsRestoredAlone`.
