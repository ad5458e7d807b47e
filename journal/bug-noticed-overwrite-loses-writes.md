# A noticed overwrite of a doublewrite file lost the writes before it

**Found by** an independent test of copies, disks and upgrades, on real processes. The check of the files' content had introduced it, and no release has it.

**Symptom.** Another program overwrote the `DOUBLEWRITE` files of three running nodes with copies from before five acknowledged writes. The nodes exited with 1, restarted as intact disks, and gave 404.

**Cause.** The only other copy of those batches was in Pebble's log buffer, which the exit discarded. The old image was a valid prefix.

**Fix.** After the loss of any file, the writer syncs the log and `SYNCED` before it fails the store. If the log is lost too, that fails.
So every failure also records the last synced batch in [`data.counter`](rollback-counter.md), and a directory without that batch counts as old.

Marking the directory as old after any lost file would have condemned one that was only moved.

**Cost.** Three syncs before such an exit, which waits up to 5 s for `data.counter`.

**Tests.** `TestNoticedOverwriteOfTheDoublewriteFileKeepsEarlierWrites` and `TestDirectoryThatIsMovedWhileTheStoreRunsIsNotOld`.
