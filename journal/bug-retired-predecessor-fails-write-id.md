# A retired cluster resolved a write as failed that its successor saved

**Found by** an independent test of write IDs, with `retired_predecessor_fails_write_id`. One node missed `cluster retire`, and returned while it handled a resolution. It answered `failed`, and the successor served the value.

**Cause.** Only the HTTP handler checked the retirement, in its own catalog, before the request started. The shard orders a write against a freeze or a retirement through its catalog floor, but did not order a cancellation.

**Fix.** The result of a cancellation carries the shard's catalog floor at that entry. The coordinator reports `failed` only under a catalog that has reached that floor, and only if no successor may save the ID:

| That catalog | Why the answer holds |
|---|---|
| Neither frozen nor retired | The entry precedes the freeze in the log, so the final backup and the retirement wait for its ID. |
| Frozen, and the ID's time has come | A successor opens later, and expires the ID. |
| Frozen, and [the ID is ahead](bug-frozen-predecessor-fails-future-id.md), or retired | The answer is 503 with the outcome `unknown`. The client repeats the request, and a retired node then sends it to the successor. |

| Other option, not built | Verdict |
|---|---|
| The state machine refuses a cancellation in a retired or frozen shard | It changes how an entry applies, and the shard has no flag for a freeze, so it needs a format. |
| A barrier after each cancellation | It is as safe, but adds a read to each resolution, and those are most frequent in an overload. |
| Answer `expired` | That says that the write can no longer take effect, which is false, and it ends the client's attempts. |

**Cost.** No message while the node's catalog is current. A node that is behind needs the system shard. A result is not replicated, so this needs no format. A member of an earlier release reports no floor, and the node's own catalog then decides.

**Test.** `TestClusterFailsNoWriteIDThatItsSuccessorMaySave` delays a cancellation across the change, at a node that misses the catalog.
