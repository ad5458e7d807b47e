# An overwritten doublewrite file went unnoticed

**Found by** an independent test of the core, on real processes.

**Symptom.** Another program overwrote both `DOUBLEWRITE` files of three running nodes with copies that were 1.5 s old. Five later writes got 200, and gave 404 after a crash.

**Cause.** These files have the only synced copy of the last batches, but a commit compared only their inode and size. The next start took the first missing batch for the end.
Of `IDENTITY` and `SYNCED`, only the names were checked.

**Fix.** One type, `linkedFile`, covers the logs, the manifest and those four files. It keeps a checksum of each page. Before each write, at each probe and once a second
while there are writes, it compares the file's inode, size and modification time, and after a new time all pages. So `touch` stops no node.

The time alone is not enough: an overwrite that coincides with a commit leaves no time of its own. A write in place therefore also reads back the last page of the previous write, which an older image lacks.
A start exits with 78 if a batch is missing before one whose sync had completed. The padding between batches shows that, so the files keep their format.

**Cost.** One `fstat` and one read of a cached page for each commit. `BenchmarkSyncedWrite` with one writer, in three alternating runs on a busy machine:

| µs a write | Before | After |
|---|---|---|
| tmpfs | 21.2, 19.6, 20.9 | 21.9, 24.0, 23.9 |
| A virtual disk | 475, 699, 427 | 505, 440, 504 |

**Tests.** `overwritten_files_test.go` in `internal/server/storage`.
