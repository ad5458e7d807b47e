# An edited token file added a token to a successor

**Found by** a review of the archive's signatures, and shown with real nodes.

**Symptom.** `token import` accepted an export, or an archive's `tokens.json`, in which a hash was replaced and the checksum removed. An edit of `lineages.json` could likewise hide a thief's tokens from an undo.

**Cause.** Both files had only a checksum.

**Fix.** The backup's key signs both. The signature of the tokens covers their decoded form, so an editor's byte order mark or indentation does no harm.
The follower rewrites `lineages.json` from its own content, and would thus sign an edit. So it keeps the records of a file without its signature in a separate list, which only `--skip-signature-check` reads.
Dropping them would have lost the lineages of every archive from an earlier release.

**Cost.** An import on another machine needs the public key. An older signed file still passes, but only with `--accept-later-revocations`, unless it is final.

**Tests.** `TestImportRefusesAnEditedTokenFile`, `TestFollowerDoesNotVouchForLineagesThatItHasNotSigned`.
Each fails when its verification is disabled.
