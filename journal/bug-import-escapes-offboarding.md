# A token import escaped an offboarding

An independent test of offboarding found two ways, with real processes.

| Symptom | Cause | Fix |
|---|---|---|
| After a disaster move and an offboarding, the final import made copied `admin` tokens work again. | The offboarding could not list the tokens that the first import had left out. | After an offboarding, an import stores a new token only if `--keep-token` selects it. |
| A copy of the predecessor's first token imported a record that named the successor's first token as its creator, so `offboard` trusted it. | Any first token could import, and only the command checks the signature. | Only the cluster's own first token or its replacement can, and a record that names one of them or their descendants is refused. |

Formats before 8 record no offboarding, so there the last relayout counts as one, until [the finalization](bug-unfinalized-offboarding-is-forgotten.md).

**Cost.** After an offboarding, an import exits with 0 although it leaves out tokens, which it lists. Before the finalization, a `relocation start` or a growth has that effect too.

**Still open.** A copy of the successor's own first token can import a record that names an imported token as its creator. The node cannot tell it from a true one, so a review that keeps the creator trusts it.
A fix needs the node to verify the file's signature, or a stored mark on imported tokens, which changes the format. Neither was tried. `TestReviewListsAForgedChildOfAnImportedToken` is the expected failure.

**Tests.** `TestImportAfterAnOffboardingStoresOnlyKeptTokens`, `TestImportNeedsTheSuccessorsFirstToken`, `TestImportRefusesARecordWithALocalAncestor`, `TestAnyRelayoutBeforeTheSafetyFormatIsAKeyCutoff`.
