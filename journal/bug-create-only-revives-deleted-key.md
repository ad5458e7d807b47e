# A create-only token could create a deleted key again

**Symptom.** A thief with such a token could put any value under a key that its owner had deleted, such as a withdrawn article or a revoked key record.

**Cause.** The token's writes have the condition that the key is absent, and a flush drops tombstones.

No design can protect every key that was ever deleted, because earlier releases kept no trace of them. So the guarantee covers the keys that have existed since the token's creation.

| Option | Verdict |
|---|---|
| Refuse the creation while the tombstone exists | The protection would end at the next flush, which nobody can predict. |
| Keep the tombstones of covered keys permanently | Pages would grow without a bound. Every reader of pages would change, and backups and archives too, or a restore would end the protection. |
| List the deleted keys in the token | Each deletion would need the system shard, and would fill the catalog. |
| **Refuse to delete a key that a create-only token covers** | Adopted. The rule follows from the catalog, so no flush, backup or restore can end it, and no format changes. |

The last option was first rejected, because `backup undo` could not remove what a thief had added. An undo and a restore now send `Shiftkv-Allow-Recreation`: they return a key to an earlier absence.
It is a header, so a proxy that removes it causes a refusal.

A node with an older catalog would pass the deletion. So the creation or import of such a token raises each shard's catalog floor, as a revocation does, and fails while a shard does not confirm.
An expired token counts until it is revoked. Otherwise one fast clock could permit a deletion.

**Tests.** `TestCreateOnlyTokenCannotReviveADeletedKey`, `TestDeletionIsRefusedWhileACreateOnlyTokenCoversTheKey`, `TestCreateOnlyTokenIsConfirmedByEveryShard`.

**Still open.** A key that was deleted before the token's creation can be created again. `TestCreateOnlyTokenCannotReviveAKeyDeletedBeforeItsCreation` is the expected failure.
