# An import ignored the previous release's revocation of a name with repeated spaces

Fixed. It was found by an independent test of the upgrade: `import_ignores_earlier_revocation`.

**Symptom.** A successor of format 7 revoked the holder `Ali  Reza`, or a name with a zero-width non-joiner. After the upgrade, the final import stored that person's `admin` token, and exited with 0.

**Cause.** The subject of a revocation has the folded name. The new `foldName` also removes invisible characters and repeated spaces, so the import looked up another subject than the stored one.

**Fix.** It looks up both forms. The subjects cannot be converted, because those of long names are hashed.

**Test.** `TestImportObeysAnEarlierReleasesRevocationOfAnySpelling`.
