# A forged backup restored

**Found by** a review of the documents (KB47). `access/known_access_bugs KB47` restored an edited backup.

**Cause.** A backup and an archive had checksums, which anyone can compute again, and no signature.

**Fix.** The writers sign with an Ed25519 key that they create in the user's configuration directory, and the readers require that signature by default.

- A backup's signature is a member of its summary, so earlier releases still read the file. It covers the frames' checksums: the running hash alone does not fix where a frame ends.
- An archive signs its manifest, each segment's header and end, and each index. An index has 16 bytes of SHA-256 for each byte range instead of a CRC, and is verified in memory.
- A follower signs nothing that it finds. After a manifest without its signature, it vouches only for new files, and writes a base.

| Rejected option | Why |
|---|---|
| Print a hash, and compare it at the restore | It is not safe by default, and an archive changes ten times a second. |
| Accept an unsigned backup with a warning | A forger would remove the signature. |
| A key from the token, or a signature by the nodes | A new cluster has other tokens and keys, and the former contractor may have the old ones. |
| Keyed checksums | Whoever may restore could also forge, and a lost key would lose the check for damage. |
| List each file's hash in the manifest | That is about 10,000 hashes at full size, in a file that is replaced at every commit. |

**Cost.** A restore on another machine needs the public key, and a backup of an earlier release needs `--skip-signature-check`. Earlier programs cannot read the archive.
`undo` and `restore --prefix` read the whole of each index that they use.
In one run each of `BenchmarkLargeArchive` on 4 cores of a busy machine, the undo's plan took 2.6 s instead of 1.9, and a prefix 1.6 s instead of 1.1. That includes the [checks of files](bug-archive-trusts-unverified-files.md).

**Limits.** An older signed backup can replace a newer one, which the printed time shows. `tokens.json` and `lineages.json` were [signed later](bug-unsigned-token-files.md).
`signed-manifest.ts` trusts a key record that a token with too wide a prefix can replace, as [Clients](../docs/clients.md) states.

**Tests.** `TestEditedBackupWithNewChecksumsIsRefused`, `TestForgedFileOfArchiveIsRefused`, `TestFollowerDoesNotVouchForUnsignedManifest` and `TestRestoreAndUndoNeedSignatureOfTrustedKey`.
