# A concurrent import escaped a revocation within a nested prefix

Fixed. It was found by an independent test of imported tokens.

**Symptom.** A token for `herald/desk/` revoked a holder while an import committed that holder's record for `herald/desk/a/`. Both requests got 200, and the token wrote, in 2 of 30 trials.

**Cause.** The commit of an import depended only on the subjects of each record's first prefix, and of that prefix's first segment (`listImportDependencies`).

**Fix.** The invariant is that every revocation which could select a record commits a dependency of its import.

| Dependency | Verdict |
|---|---|
| Every length of every prefix | It multiplies the size of each commit. |
| The name alone | A token with a prefix can fail the import continually. |
| The name until it has been revoked once, and then every length | Chosen. The usual commit has one subject for each name, and a thief can commit each dependency only once. |

The names include those for revocations by ID, which replaces their use of the global fence.

**Cost.** Above 8,192 subjects of scopes in one batch, the remaining records depend on the name alone. That is safe, but a thief can then delay the import until their token is revoked.

**Tests.** `TestConcurrentImportObeysARevocationWithinANestedPrefix` and `TestRevocationsWithinEverNewPrefixesFailAnImportOnlyOnce`.
