# A token with a prefix filled the catalog beyond `memory_limit`

**Found by** an independent test of crashes and memory.

**Symptom.** An `admin` token with a prefix filled the catalog with over 200,000 tokens in about a minute. With a limit of 256 MiB, each node then used about 220 MiB at rest.
`token list` took a node to 406 MiB, and `token revoke --holder` to 510 MiB, with the other nodes at up to 387. With a limit of 128 MiB, all nodes stayed above it, also after a restart.
With 40,000 tokens, 8 concurrent listings gave 325 MiB.

**Cause.** The catalog's limit of 41 MiB counts encoded records, whatever `memory_limit` is. Any `admin` token could use all of it, and every listing copied every token.

**Fix.** The descendants of a token with a prefix [share 2 MiB](delegation-limits.md). A listing filters while it iterates. The same script now stops at 13,000 tokens, with peaks of 102, 76 and 79 MiB.

**Cost.** Each creation by such a token scans the catalog once more, and conflicts with the others of its delegation.

**Still open.** A token without a prefix can still fill the catalog, with the memory above. A listing has no pages, and a revocation is one log entry. No fix was tried. `TestListingOfAFullCatalogFitsASmallMemoryLimit` is the expected failure.

**Tests.** `TestDescendantsOfATokenWithAPrefixShareOneQuota`, `TestListingOfOneTokenDoesNotCopyTheCatalog`.
