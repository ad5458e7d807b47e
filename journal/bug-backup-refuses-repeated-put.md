# After a backup, a repeated PUT without an ID gets 428

**Open. Found by** an independent test of backups and imports.

**Symptom.** A PUT without an ID is saved, a backup runs, and the same PUT follows within 15 minutes. It gets 428 instead of 200. No data is lost.

**Cause.** The backup reads each shard's counter with `GET /v1/shards/version`, whose result is a valid `max_version`. The shard must therefore count it as the start of an import.

**Options.** None has been tried. The request needs a variant that starts no import, but [still waits for the other zone](bug-backup-fails-without-second-zone.md).
That is a new API parameter, which older nodes refuse.

**Test.** `TestRepeatedPutWithoutAnIDSucceedsAfterABackup` is an expected failure.
