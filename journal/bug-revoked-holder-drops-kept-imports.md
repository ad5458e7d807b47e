# `--revoked-holder` of an earlier importer lost the kept tokens

Fixed. It was found by an independent test of imported tokens.

**Symptom.** Alice imported into cluster B, and was offboarded there after the snapshot, with `--keep-token`. Cluster C imported that snapshot with `--revoked-holder alice`.
It left out every token that she had imported, and B's final file, in which they were valid, did not restore them. Both imports exited with 0.

**Cause.** `SelectImportedTokens` followed importers, as `token revoke --holder` does, and recorded each such ID as a permanent marker. The flag cannot say whether the predecessor had a revocation or an offboarding.

**Fix.** The rule is that of [the earlier command line](bug-earlier-command-line-revokes-imports.md): a name alone never ends the tokens that its holder has imported. The command stops before any change, and names the importing token. `--keep-token` with that ID imports them, and `--revoked` excludes them as before.
Omitting the markers was rejected, because a repeated import would revive a token that she had forged. The ID of a token that stays valid decides nothing, so keeping the cluster's first token does not keep her imports.

**Cost.** Such an import needs one more flag.

**Test.** `TestFinalImportRestoresTheKeptTokensOfAnEarlierImporter`.
