# A successor that awaited the retirement could not restore a shard

Fixed, and never released. Found by an independent test of successors: `closed_successor_cannot_restore_shard`.

**Symptom.** `restore --shard` reset the shard, and its imports then got 503 until the timeout.

**Cause.** The refusal of writes exempted a restore by the catalog's phase, which only a restore of all shards sets.

**Fix.** It exempts each import with a restore's generation, which only a restoring shard accepts. That has no cost.
A reset also clears `SourceChangeCount`, so a list from a later `succeed` no longer claims that the successor has exactly the old keys. A list from before the reset still does, because `retire` contacts no successor.

**Test.** `TestSuccessorThatAwaitsTheRetirementRestoresALostShard`.
