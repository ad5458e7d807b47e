# A late reference listed a copy that a rollback had removed

**Found by** the independent test of storage: `disks/kb6_late_reference_lists_missing_copy` (KB6).

**Symptom.** A holder synced a copy, restarted from an older image, and took other copies. The first write then committed, and listed a copy that did not exist.

**Cause.** Both processes issued the same receipt numbers. Larger steps after a process's first 30 s told them apart only if the earlier one was that old, and the
later one compared its disk only twice.

**Fix.** The low 20 bits of a number are a random tag of the process, and a receipt also has the first number of its process. If a receipt has another tag than the
committed number and does not follow it, the shard raises its number far ahead. The holder then finds its disk behind, and refills the shard. It keeps comparing, at
intervals that grow to between 5 and 10 minutes. The copy is missing until that comparison. Two processes share a tag with odds of 1 in a million.

Rejecting such a reference was not built: receipts travel with any later proposal of the node that received them, so the shard cannot tell which reference they belong to.

**Cost.** A receipt has up to 13 more bytes. A receipt that commits after the first one of the next process causes a needless check of that shard's copies.

**Test.** `TestLateReferenceIsFoundWhateverItsDelay` in `internal/sim`.
