# A running node ignored overwritten and replaced files

**Found by** the independent test of storage: `disks/kb7_running_node_ignores_damaged_files`, also with `--replace` (KB7).

**Symptom.** A node whose tables and logs had been zeroed, or whose tables were replaced by empty files, kept acknowledging copies, and counted as healthy.

**Cause.** The inventory compared only names, and the check of a log only its inode and size.

**Fix.** The inventory has each table's inode, size and modification time. Another inode or size ends the node, and another time makes it verify the table. For the
open log and the manifest, another time makes it compare the file with the CRC of what it wrote. The time alone would let `touch` stop a cluster.

A disk that ignores fsync cannot be detected by the process that writes to it. It is an old or damaged disk at the next start.

**Cost.** One more `fstat` and a CRC for each write to the log, and one `stat` for each table a second during writes.

**Test.** `TestRunningStoreNoticesModifiedFiles` in `internal/server/storage`.
