# A repeated `token import` spares tokens that it should revoke

Open. An independent test of imports found two cases, with real processes. Both exit with 0, and the previous release has both symptoms. No fix was tried.

| Symptom | Cause |
|---|---|
| With `--keep-created`, a token that the person of `--revoked-holder` has issued in the successor stays valid. | `importTokens` revokes all excluded tokens by ID in one request, with that flag. |
| With `--revoked ID`, a replacement that the token got in the successor stays valid. | `revokeStoredTokens` compares only the present IDs. |

A possible fix sends the holders and IDs themselves to the successor, as `token revoke` does.

**Expected failures.** `TestRepeatedImportWithKeepCreatedRevokesWhatARevokedHolderIssued`, `TestRepeatedImportRevokesTheReplacementOfARevokedToken`.
