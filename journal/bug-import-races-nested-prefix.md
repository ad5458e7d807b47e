# A concurrent import escapes a revocation within a nested prefix

Open. It was found by an independent test of imported tokens.

A token for `herald/desk/` revokes a holder while an import commits that holder's record for `herald/desk/a/`. Both requests got 200, and the token wrote, in 2 of 30 trials.

The commit of an import depends only on the subjects of each record's first prefix, and of that prefix's first segment (`listImportDependencies`).
A dependency for every length of every prefix would multiply the size of the commit. One for the holder alone would let a token with a prefix fail imports continually. Neither was built.

A repetition of the revocation after the import ends the token. The expected-failure test is `TestConcurrentImportObeysARevocationWithinANestedPrefix`.
