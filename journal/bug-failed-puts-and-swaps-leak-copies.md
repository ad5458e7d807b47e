# Failed puts and rejected swaps kept their copies

**Found by** independent tests of liveness and storage. In `liveness/failed_writes_fill_disks`, writes that failed during a partition
filled the disks for good. After random faults, nodes held up to 7.5 times the live bytes.

**Cause.** Only the watermark collected the copies of a put that timed out, the pages of a flush that failed, and the objects of a swap
that was rejected or timed out. That takes a relocation period, and free space.

**Fix.** The first two have no reference, and are deleted. Another attempt of the swap may have committed, or may still commit, so its worker waits until the
first old page has left the table. It then reads the key range behind barriers, and deletes each old or new object that the shard does not refer to.

**Cost.** Up to 11 views for each failed swap, and one read of its pages. A node watches 256 swaps, in memory, for 100 minutes. The watermark collects the rest.

**Tests.** `TestPutThatTimesOutLeavesNoCopy`, `TestRejectedRelocationLeavesNoCopy` and `TestSwapThatCommitsAfterItsTimeoutKeepsOnlyItsNewObjects` in `internal/sim`.
