# Tokens escape a running offboarding

Open. An independent test of offboarding found two races, with real processes. No fix was tried.

| Symptom | Cause | Possible fix |
|---|---|---|
| A `token import` during step 3 stored a copied `admin` token, and both commands exited with 0, in 3 of 3 runs. | `offboard` reviews the tokens before step 3, and records the key cutoff only after it. | Record the offboarding in step 1, or review again before the exit. |
| Between the plan and the commit of `--revoke-listed admin`, a copy of the first token replaced itself and created an `admin` token, which survived in 3 of 4 runs. The test widened the interval with 30,000 tokens and a pause of 0.6 s. The exit code was 2, which a first run has anyway. | The first token's replacement starts a lineage of its own. The commit deletes it by its earlier IDs, but not its descendants. | Add the lineages of the deleted replacements in `getLineageTombstones`. That changes the replicated state machine, so it needs a format gate. |

**Expected failures.** `TestImportDuringAnOffboardingStoresNoUnreviewedToken`, `TestListedRevocationCoversTheChildOfAConcurrentlyReplacedFirstToken`.
