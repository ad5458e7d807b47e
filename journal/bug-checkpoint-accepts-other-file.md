# The checkpoint of an unread file was accepted for any other

Fixed. An independent test of the clients found it: `test3-clients-checkpoint-accepts-other-file`.

**Symptom.** An import failed on a missing or compressed file. A later import of another file with the same checkpoint skipped the keys written in between, and exited with 0.

**Cause.** Only the digest of the whole input identified it.

**Fix.** Until that is known, the checkpoint needs the same path and, once they were read, the same first 4 KiB. Discarding the checkpoint had [lost writes](bug-import-undoes-later-write.md).

**Cost.** Such a checkpoint is also refused for the same file under another name.

**Limit.** The same command still resumes if the file was replaced by one with the same first 4 KiB, or before any were read.

**Test.** `TestCheckpointOfAnUnreadInputIsRefusedForAnother`.
