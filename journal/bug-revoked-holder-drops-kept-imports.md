# `--revoked-holder` of an earlier importer loses the kept tokens

Open. It was found by an independent test of imported tokens.

Alice imported into cluster B, and was offboarded there after the snapshot, with `--keep-token`. Cluster C imported that snapshot with `--revoked-holder alice`.
It left out every token that she had imported, and B's final file, in which they were valid, did not restore them. Both imports exited with 0.

`SelectImportedTokens` follows importers, as `token revoke --holder` does, and records each such ID as a permanent marker. No flag repeats the decisions of an offboarding.
Omitting the markers would let a repeated import revive a token that she had forged. A fix needs `--keep-token` to apply to this selection, and was not built.

The expected-failure test is `TestFinalImportRestoresTheKeptTokensOfAnEarlierImporter`.
