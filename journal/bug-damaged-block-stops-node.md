# One flipped bit in one copy ended the node at every start

**Found by** the independent test of storage: `disks/kb69_flipped_bit_stops_node` (the second half of KB69).

**Symptom.** Two of three nodes, each with one flipped bit in a different value, exited with 78 at a compaction and after each restart.

**Cause.** Pebble cannot compact a table that has a block with a wrong checksum, and has no way to skip one.

**Fix.** The store repairs the block in place. If the index shows that the block has only
copies, it becomes a valid block of the same size with one placeholder. The node then refills the shards in the block's key range. The file `DAMAGED` exists from
before the repair until that refill is recorded, so that a crash cannot hide the loss. A damaged Bloom filter becomes one that matches every key.

The first version handled only wrong bytes. A bad sector gives EIO instead, which then ended the node at every start, because each start reads every block
(`check-core-unreadable-sector-stops-node`). Such blocks are replaced too, adjacent ones in one write, because a partial write of a bad sector fails.

| Option | Result |
|---|---|
| Excise the block's key range | Not built: it removes the range from every level, and a block of level 0 can span most of a shard. Damage on several nodes could then destroy intact copies. |
| Invert the one bit that makes the CRC-32C match | Built and removed. Larger damage can have the same checksum, and a record's own checksum is the same CRC. The independent check of this fix made all nodes serve an invented value (`check-core-bit-correction-invents-value`). |
| Move the directory aside and refill | Not built: two such nodes of three exceed k. |
| Rewrite the table without the block | Not built: the manifest has its size, so the database would have to close. |

New tables end where the copies start and end, so that no copy shares a block with another record, and a placeholder's key is padded if no value gives the block's size
(`check-core-damaged-copy-has-no-placeholder`). Reads of one key run one at a time: Pebble takes over 10 s to report a damaged block of 1 MiB, and four retries
occupied every reader (`check-core-damaged-large-value-blocks-reads`).

A damaged index loses nothing. The store finds the data blocks by their checksums, and writes their records into a new table in memory. If that has the same data blocks, its index replaces the damaged one.
This needs twice the table's size in memory, and fails if a data block is damaged too. A placeholder for the whole table was not built: it would destroy the intact blocks, which may be the last copies.

A damaged block that may hold other records still gives exit code 78. Such a disk may have lost a vote or a log entry.
So does damage to the last kilobyte of a table, with its properties and its footer. For a table of copies that is needless, and `TestDamagedPropertiesOfATableOfCopiesLoseOnlyCopies` is an expected failure.

**Cost.** The repair depends on Pebble's block format. The tests fail if an upgrade changes it. Each flush writes up to two more tables.

**Tests.** `TestDamagedBlockLosesOnlyItsOwnCopies`, `TestUnreadableSectorLosesOnlyItsOwnCopies`, `TestEveryCopyOfATableCanBeReplaced`,
`TestSlowReadOfOneKeyOccupiesOneReader`, `TestDamagedFilterLosesNoKey`, `TestDamagedIndexLosesNoRecord` and
`TestOneFlippedBitInARecordIsNotCorrected` in `internal/server/storage`.
