# A backup failed when a write ID floor advanced

**Found by** one failure of `TestBackupRestoresIntoClusterOfAnotherSize`. No release had the bug.

**Symptom.** `backup create` exited with "a restore started during the backup", although none had.

**Cause.** It compared each shard's whole restore state before and after the scan. That state had gained the write ID floor, which advances in ordinary use.

**Fix.** It compares only the generation and the two restore flags.

**Test.** `TestBackupSucceedsWhileTheWriteIDFloorAdvances`.
