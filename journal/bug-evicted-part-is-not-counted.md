# A part whose run was evicted succeeded without ending its import

**Found by** a randomized test with real nodes, whose shards had 256 runs. It lost two writes once. The cause was inferred from its trace, and shown in a unit test.

**Symptom.** A shard evicted the run of a part. The part succeeded, or was refused permanently, but that shard did not count it, and kept the import's start.
In the next import of that file, one part took the old start and skipped keys. It ended the import in that shard, so another part overwrote later writes.

**Cause.** `prepare` and `complete` succeed for an unknown run, so that they can be repeated, and recorded nothing.

**Fix.** A shard keeps the evicted runs of parts in a second list, where they accept only `prepare` and closing. The end of their import keeps them from counting for the next.
With only that, the randomized test lost writes twice: the command took an eviction for a final refusal, and its repetition started a new import. So a suspension also reports an evicted run, and the part stays in its import.
Counting every unknown run was rejected, because a delayed request would count for a later import. Never evicting a part would let killed parts fill the table for 72 hours.

**Cost.** One more stored field, in format version 6. An evicted run's checkpoint is still refused, which ends that part. That is [a documented limit](../docs/backup.md), and the error says that a new import overwrites earlier writes.

**The rest.** The list had at most 1,024 runs, so a part was still not counted if that many other parts were evicted before it closed its run.
[Named imports](named-imports.md) fixed that, and replaced the list: nothing is evicted, and no part ends an import.

**Tests.** `TestTokenAtItsImportQuotaEvictsNothing` and `TestTokenAtItsImportQuotaCannotStartAnother`.
