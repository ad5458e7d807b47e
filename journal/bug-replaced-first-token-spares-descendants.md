# Revoking a first token silently spared what it had created

**Found by** an independent test of upgrades from 17a5f10, and a review of the manual.

**Symptom.** `token revoke ID` exited with 0 and revoked one token. The thief's other token still wrote. That held for the first token, as documented, and for one that had replaced it under format 1 or 2.

**Cause.** Every token descends from the first one, so its ID selects no descendant. Those formats replaced only the hash, so a replacement passes for the first token.

**Fix.** The revocation is refused while a token remains that the named one may have created, also if it was replaced since. Selecting those tokens instead would stop every publisher.
The first version refused only an ID that the cluster file lacks. That left the real first token's silent exception, and a successor could not tell the two apart.

**Cost.** The operator adds `--keep-created`, and decides on what `offboard` lists.

**Test.** `TestRevocationOfAnEarlyReplacementOfTheFirstTokenSparesNoChild`.

An independent test then found the same silence in `token import --revoked` and `backup undo`, because only the node's handler had the check. It is now part of the selection that all three use.
The tests are `TestImportWithTheRevokedFirstIDNeedsADecisionOnItsChildren` and `TestUndoOfTheFirstTokenNeedsADecisionOnItsChildren`.
All three tests, and `TestChildrenOfTheRevokedFirstTokenNeedADecision`, fail when the check is disabled.
