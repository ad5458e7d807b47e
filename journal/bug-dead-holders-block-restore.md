# Dead holders blocked the restore of their page

Fixed. Found by an independent test of client histories: `check-history-dead-holders-block-restore`.

**Symptom.** All holders of a page failed permanently, while its shard stayed available. The restore needed their removal, and `node remove` waited for the page.

**Cause.** `--lost-shard` had no effect on an available shard.

**Fix.** If every draining node is unreachable, it waives the copies of the named shards. Their groups must still leave those nodes. While a draining node answers, nothing is waived, because it may have the last copy.

A [later check](bug-lost-shard-removes-running-nodes.md) refuses nodes that are only partitioned.

**Cost.** Such a removal can end before the other objects of the named shards are repaired.

**Test.** `TestUnreachableHoldersOfALostPageCanBeRemoved`.
