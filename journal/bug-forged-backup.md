# A forged backup restores (open)

**Found by** a review of the documents (KB47). `access/known_access_bugs KB47` restores an edited backup.

**Cause.** A backup has checksums, but no signature. Similarly, `signed-manifest.ts` trusts a key record that a token with too wide a prefix can replace.

**Fix.** None was attempted. Signatures need key management, which is a new feature. [Backup](../docs/backup.md) and [Clients](../docs/clients.md) state both limits.

**Test.** `TestEditedBackupWithNewChecksumsIsRefused` is the expected failure. The key record has no test.
