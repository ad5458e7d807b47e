# A create-only token can create a deleted key again

Open. A thief with such a token can put any value under a key that its owner has deleted, such as a withdrawn article or a revoked key record.

**Cause.** The token's writes have the condition that the key is absent, and a flush drops tombstones.

| Option | Why not |
|---|---|
| Refuse while the tombstone exists | The protection would end at the next flush, which nobody can predict. |
| Keep tombstones permanently | Pages would grow without a bound. Backups, archives and exports would need them too, or a restore would end the protection. |
| Refuse to delete a key that a create-only token covers | `backup undo` could not remove what a thief has added, and a later token would still cover earlier deletions. |

**What to do.** Overwrite such a key with a notice, and do not delete it. The [recipes](../docs/recipes.md) revoke a signing key by changing the record.

**Test.** `TestCreateOnlyTokenCannotReviveADeletedKey`.
