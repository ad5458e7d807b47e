# The record of an undo made later undos read old files

After one undo, a damaged, missing or unsigned file from before the newest base failed every later undo, although its `--since` did not need that file. It was found by an independent test of jobs.

**Cause.** A record had only a token and a time. A base has no writers, so each later undo read the archive from the earliest record on.

**Fix.** A record has two hashes for each tainted change: one of its key and version, and one of its key and state, which is compared with a base. An undo reads from its own `--since` again. A record now also outlives the pruning of its segments, covers the writes that may build on a forged one, and no longer covers the later writes of an honest token whose mistake was undone. Its name is its checksum, and the error for a damaged one names it.

**Cost.** 16 bytes for each tainted change, on disk and in the memory of each later undo, without expiry. If the owner later writes a forged state again, such as a deletion, and an undo takes that from a base, the key is restored but listed as `later_write`. An undo with `--prefix` records only those keys.

**Test.** `TestUndoNeedsNoFileOfAnEarlierUndo`, `TestUndoNamesADamagedRecord`.

**Rejected by reasoning.** A fallback to the newer base after a failed read must either exit with 2 for every key from that base, or miss a forged one.
