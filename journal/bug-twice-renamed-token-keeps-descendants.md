# Revoking a token that was renamed twice missed its children

**Found by** the independent check of the [fix for renamed tokens](bug-renamed-token-keeps-stored-descendants.md) (`check2-access-twice-renamed-token-keeps-descendants`). A token was renamed under format version 2 and again later. `token revoke ID` exited with 0, and its administrator child stayed valid.

**Cause.** The check took `EarlierIDs` as the number of renamings, which format version 2 does not record. A plain replacement under that format also hid an earlier renaming.

**Fix.** Every issuer after the first counts as a possible former holder, and the refusal names the latest one that has tokens left. A token whose unnamed origin is revoked counts as possibly renamed.

**Cost.** The stored data cannot tell a former holder from a creator, so more revocations by ID of administrator tokens from format versions 1 and 2 are refused. `--holder` and `--keep-created` still work.

**Tests.** `TestRevocationFindsDescendantsAfterUnrecordedReplacements`, `TestRevocationOfAChildOfAValidUnnamedTokenKeepsItsSiblings`.
