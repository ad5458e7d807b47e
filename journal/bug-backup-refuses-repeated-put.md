# After a backup, a repeated PUT without an ID got 428

**Found by** an independent test of backups and imports.

**Symptom.** A PUT without an ID was saved, a backup ran, and the same PUT followed within 15 minutes. It got 428 instead of 200. No data was lost.

**Cause.** The backup [waits for the other zone](bug-backup-fails-without-second-zone.md) with `GET /v1/shards/version`, whose result is a valid `max_version`. The shard must therefore count it as the start of an import.

**Fix.** With `confirm_only=true`, that request commits a command that changes nothing. So a backup also no longer makes each shard retain tombstones for 72 hours.

**Cost.** A node of the previous release refuses the parameter. The backup then sends the earlier request, with its effect.

**Test.** `TestRepeatedPutWithoutAnIDSucceedsAfterABackup`.
