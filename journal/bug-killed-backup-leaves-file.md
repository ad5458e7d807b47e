# A killed backup left its temporary file

**Found by** an independent test of the bulk commands, as a lead, and confirmed with a real node (`killed_backup_leaves_file`).

**Symptom.** After SIGKILL of `backup create FILE`, a hidden `.FILE` with a numeric suffix remained, of up to the backup's size. Later backups did not remove it.

**Cause.** Only the process that created the file removed it.

**Fix.** `backup create` and `backup salvage` write in a directory `.shiftkv-partial-backup-*` beside the file, and hold a lock in it.
Each first deletes such directories whose lock is free, whatever their backup's name. Files of earlier releases stay, because nothing shows that they are unused.

**Cost.** One listing of the directory. On a shared file system without shared locks, a backup can make a concurrent one of another machine fail.

**Test.** `TestKilledBackupLeavesNoFileAfterTheNextBackup`, which also runs two backups at once.
