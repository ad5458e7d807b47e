# Eviction lost the start of a divided import

**Found by** an independent test of the write fixes, as a lead.

**Symptom.** After 256 other runs, the next part started a new import, which overwrites the writes since the first part.

**Cause.** The parts' shared record was evicted like a run. An evicted run is refused, but a part cannot know that a record is missing.

**Fix.** The record with a divided import's start is never evicted. A list of evicted imports would have needed a bound too.

**Cost.** A token's 65th unfinished divided import gets `shard-full`. Two to four tokens at that limit fill the table until their imports finish or expire.

**Test.** `TestEvictionKeepsTheStartOfADividedImport`.

## A stopped part

An independent test of backups and imports found a variant. A part with an empty input and the other parts of its import shared one protected record, so a full table evicted the stopped part's earlier start.
Its repetition then overwrote later writes. A shard now protects an assumed and a confirmed record for each import, which costs at most one more record for each (`TestEvictionKeepsBothTheAssumedAndTheConfirmedStart`).
