# A restore cannot replace a lost index page

Open, with a fix left to try. Found by an independent test of the operator's tools.

**Symptom.** After every copy of one page is lost, `backup restore --overwrite` fails, and so does `backup create`. Only a new cluster takes the backup.

**Cause.** An import merges with the old page, and nothing can drop one.

**Done so far.** The restore scans every page before it closes a shard, so its failure no longer stops the whole cluster. That costs one scan of the keys.
Dropping a page needs a way to tell lost holders from blocked ones, or an attack during a restore would delete the keys that the backup lacks.

**Tests.** `TestRestoreClosesNoShardIfAPageIsUnreadable`, and the expected failure `TestRestoreReplacesALostPage`.
