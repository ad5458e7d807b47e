# A restore could not replace a lost index page

Fixed. Found by an independent test of the operator's tools: `tools-restore-stops-at-lost-page`.

**Symptom.** After every copy of one page was lost, `backup restore --overwrite` failed, and so did `backup create`. Only a new cluster took the backup.

**Cause.** An import merges with the old page, and nothing could drop one.

**Fix.** The restore checks every page before it closes a shard. A page is lost only if each holder is removed or answers that it has no copy, and the shard still
lists it afterwards. Otherwise an attack during a restore would delete the keys that the backup lacks. The command lists the lost ranges, and needs `--accept-data-loss` or
`--delete-extra-keys`. A swap that only this restore can commit then drops the page and records its range, so a repeated run reports it too, and ignores its checkpoint in that shard.

**Cost.** A restore over other data reads each page twice before it starts.

**Tests.** `TestRestoreReplacesALostPage`, `TestRestoreKeepsAPageWithOneSilentHolder` and `TestRestoreClosesNoShardIfAPageIsUnreadable`.
