# `offboard --revoke-listed` spared tokens

An independent test of offboarding found four ways, with real processes.

| Symptom | Cause | Fix |
|---|---|---|
| A copied `admin` token that created tokens in a loop kept one after each of 6 runs. | The command listed the tokens, and then revoked them by ID, without their descendants. | The node selects them in the revocation's own commit, which also deletes what they, or the replaced token, have created since the node's plan. |
| With an expiring token, the dry run passed, and the run failed after it had replaced that token. | The second revocation included the last unrestricted token, and the dry run did not try it. | There is one revocation, so both refuse before any change, and name the token to use. |
| Through a node of the previous release, the command exited with 0 and spared `write` tokens. | That node's review omits the writers of a replaced token. | That node refuses the new field, and a review without `is_complete` gives the exit code 2. |
| `--keep-token` with the new token's ID kept all that the copied one had created. | A kept token vouched for its earlier IDs. | Only the creator's own ID keeps them. |

A commit on the condition of the catalog's version was not built, because the loop could starve it.

**Cost.** During an upgrade, `offboard` needs an upgraded node. A `write` token that a listed token creates during the commit is revoked too.

**Tests.** `TestListedRevocationCoversConcurrentDescendantsOfRevokedTokensOnly`, `TestRevokeListedRefusesTheLastUnrestrictedTokenBeforeAnyChange`, `TestReviewOfAnEarlierReleaseLeavesTheOffboardingIncomplete`, `TestChildrenOfATwiceReplacedTokenNeedNoDecision`.
