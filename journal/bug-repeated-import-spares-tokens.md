# A repeated `token import` spared tokens that it should have revoked

An independent test of imports found two cases, with real processes. Both exit with 0, and the previous release has both symptoms.

| Symptom | Cause |
|---|---|
| With `--keep-created`, a token that the person of `--revoked-holder` has issued in the successor stays valid. | `importTokens` revokes all excluded tokens by ID in one request, with that flag. |
| With `--revoked ID`, a replacement that the token got in the successor stays valid. | `revokeStoredTokens` compares only the present IDs. |

**Fix.** The command sends the holders and IDs themselves to the successor, as `token revoke` does. The successor records those that it does not know, so later imports obey them too.

**Cost.** One tombstone for each excluded token. A mistaken `--revoked` cannot be undone by another import.

**Tests.** `TestRepeatedImportWithKeepCreatedRevokesWhatARevokedHolderIssued`, `TestRepeatedImportRevokesTheReplacementOfARevokedToken`, `TestImportRemembersTheRevocationsOfAnEarlierOne`.
