# A part whose run was evicted succeeds without ending its import

**Open. Found by** a randomized test with real nodes, whose shards had 256 runs. It lost two writes once, and its trace suggests this cause.

**Symptom.** A shard evicts the run of a part that has no more keys for it. The part succeeds, but that shard does not count it, and keeps the import's start.
In the next import of that file, one part takes the old start and skips keys. It ends the import in that shard, so another part overwrites later writes.

**Cause.** `prepare` and `complete` succeed for an unknown run, so that they can be repeated, and record nothing.

**Options.** None has been tried. Counting the part of an unknown run would let a delayed request count for a later import.
Protecting every joined run from eviction would let the parts of one token fill the table.

**Test.** `TestPartWhoseRunWasEvictedEndsItsImport` is an expected failure.
