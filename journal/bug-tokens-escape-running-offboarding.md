# Tokens escaped a running offboarding

An independent test of offboarding found the first two with real processes, and a review of the fix the third. The fix is [one rule for imports and revocations](token-lineage-rule.md).

| Symptom | Cause | Fix |
|---|---|---|
| A `token import` during step 3 stored a copied `admin` token, and both commands exited with 0, in 3 of 3 runs. | `offboard` reviewed the tokens before step 3, and recorded itself only after it. | Step 1 records the offboarding before it plans. |
| Between the plan and the commit of `--revoke-listed admin`, a copy of the first token replaced itself and created an `admin` token, which survived in 3 of 4 runs. | The first token's replacement starts a lineage of its own, which the commit did not know. | The commit needs the first token to exist, and is otherwise planned again. An imported first token keeps its lineage. |
| In a unit test, another token's revocation of the same holder outdated the offboarding, which a loop could repeat. | Actions on one holder are ordered by their tickets. | An offboarding is never outdated by another action. |

**Cost.** A delayed copy of an offboarding's request can revoke a new token of that holder for 30 s. A node of an earlier release refuses the request.

**Tests.** `TestImportDuringAnOffboardingStoresNoUnreviewedToken`, `TestListedRevocationCoversTheChildOfAConcurrentlyReplacedFirstToken`, `TestRevocationOfTheSameHolderCannotOutdateAnOffboarding`, `TestNoTokenEscapesARevocation`.
