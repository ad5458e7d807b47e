# A full catalog of tokens exceeds `memory_limit`

**Open. Found by** an independent test of crashes and memory.

**Symptom.** An `admin` token with a prefix filled the catalog with over 200,000 tokens in about a minute. With a limit of 256 MiB, each node then used about 220 MiB at rest.
`token list` took a node to 406 MiB, and `token revoke --holder` to 510 MiB, with the other nodes at up to 387. With a limit of 128 MiB, all nodes stayed above it, also after a restart.
With 40,000 tokens, 8 concurrent listings gave 325 MiB.

**Cause.** The catalog's limit of 41 MiB counts encoded records, whatever `memory_limit` is. `ListTokens` and `planRevocation` copy every token, a listing has no pages, and a revocation is one log entry.

**Suggested fix, untested.** Filter while iterating, page the listing, revoke in batches, give the descendants of each token with a prefix a quota, and derive the catalog's limit from memory.

**Test.** `TestListingOfOneTokenDoesNotCopyTheCatalog` is an expected failure. It covers the copy in a listing, but neither a revocation nor the size at rest.
