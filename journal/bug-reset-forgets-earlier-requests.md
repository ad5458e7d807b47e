# A reset shard takes a late part or copy as a new request

Open. A lead of an independent test of the write fixes, confirmed in the state machine.

**Symptom.** After `backup restore --shard`, these can overwrite a write that followed the restore:

- A part of a divided import whose first part started before the reset.
- A proxy's copy of an earlier write without an ID, delayed for the whole restore. By reading, a restore of all shards allows this too.
- By reading, an import whose client's clock was ahead by more than the time from its start to the reset.

**Cause.** A reset loses the shard's results, runs and tombstones. It expires earlier IDs, but these requests carry later ones.
Other runs, retries and `max_version` are refused, so the lost tombstones do no harm (`TestResetEndsTheImportsWhoseTombstonesItLoses`).

**Options,** analysed and not built. The empty shard cannot tell such a request from a new one. It would have to refuse all writes without an ID for 20 minutes,
and all divided imports for 72 hours. For parts, the other shards could instead report when the import started.

**Tests.** The expected failures `TestPartAfterAResetKeepsTheStartOfItsImport` and `TestCopyOfAWriteWithoutIDHasNoEffectAfterAReset`.
