# A removed checkpoint returned after a power loss

**Found by** an independent check of the fixes to backups and restores.

**Symptom.** The importer's machine lost power after exit code 0. An earlier state of the checkpoint returned, and the next import was refused: "cannot be resumed safely".

**Cause.** Neither the rename nor the removal of a checkpoint synced its directory. The same held for the file of `--rejected`, and for the removal of the `OUTPUT.pending` of `token create`.

**Fix.** Each syncs the directory.

**Cost.** One more sync for each save, which is once a second while keys are stored.

**Tests.** `TestImportSyncsTheDirectoriesOfItsFiles` and `TestTokenCreationSyncsTheRemovalOfItsCheckpoint`. They observe the opening of the directory with inotify, and simulate no power loss.
