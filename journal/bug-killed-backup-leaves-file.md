# Open: a killed backup leaves its temporary file

**Found by** an independent test of the bulk commands, as a lead, and confirmed with a real node.

**Symptom.** After SIGKILL of `backup create FILE`, a hidden `.FILE` with a numeric suffix remains, of up to the backup's size. Later backups do not remove it. No data is lost.

**Cause.** Only the process that created the file removes it.

**Fix.** None was tried. Backups of one path may overlap, so removing such files needs a lock that shows which are in use.

**Test.** `TestKilledBackupLeavesNoFileAfterTheNextBackup` is expected to fail.
