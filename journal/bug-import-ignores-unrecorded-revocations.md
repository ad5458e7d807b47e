# An import ignored revocations that were not recorded

Fixed. These six bugs were found by an independent test of imported tokens. In the first four, a command exited with 0, and a later import stored a token that it had ended.

**Where an import cannot prove that a token was never revoked, it leaves the token out and lists it.** Only that token's own ID in `--keep-token` stores it.

| Trigger | Cause | Fix |
|---|---|---|
| After a provisional import, a token with a prefix revokes the ID of an `admin` token that only the file has. | A marker has no scope, so such a caller recorded none. | The ID is recorded like a holder, with the caller's prefixes. |
| A token with a prefix revokes a holder before `cluster succeed`. | Only a successor records the prefixes. | A revocation without them makes each token of that holder with a prefix undecided. |
| Format 7 revokes a creator by ID, and the import is repeated after the upgrade. | Its tombstone does not say whether descendants were included. | The finalization commits a subject. Descendants of an older tombstone are undecided. |
| The command line of format 7 offboards at format 8. | It sends no `is_offboarding`. | A committed review in a successor records an offboarding if none is recorded. |
| In a successor, a token with 2 prefixes revokes 33 holders, and gets 409. | The bound on the subjects of one request. | Above the bound, the revocation is recorded without prefixes. |
| An imported caller revokes its own creator, and a token that another descendant has imported survives. | All that was imported through the caller was spared. | Not if a selected token is in the local chain. |

The extended model found one more: after `--revoked ID --keep-created`, a revocation of that ID with its descendants recorded nothing while none of them was stored.

Recording the prefixes in every cluster was not built: a revocation could then add more to the catalog than it frees.

## Cost

- An operator may have to keep tokens that were never revoked. A token with a prefix can make a holder's tokens of other prefixes undecided.
- In a successor, a revocation by a token with a prefix stores one more subject for each holder, and three or more for an ID that the catalog lacks.

## Tests

`TestSuccessorHasExactlyTheExpectedTokens` has the first three triggers. `unrecorded_revocations_test.go` in internal/server/admin has a test for each of the six.
