# Tokens filled the catalog beyond `memory_limit`

**Found by** an independent test of crashes and memory.

**Symptom.** An `admin` token with a prefix filled the catalog with over 200,000 tokens in about a minute. With a limit of 256 MiB, each node then used about 220 MiB at rest.
`token list` took a node to 406 MiB, and `token revoke --holder` to 510 MiB, with the other nodes at up to 387. With a limit of 128 MiB, all nodes stayed above it, also after a restart.
With 40,000 tokens, 8 concurrent listings gave 325 MiB.

**Cause.** The catalog's limit of 41 MiB counts encoded records, whatever `memory_limit` is. Any `admin` token could use all of it, and every listing copied every token.

**Fix.** The descendants of a token with a prefix [share 2 MiB](delegation-limits.md). A listing filters while it iterates. The same script now stops at 13,000 tokens, with peaks of 102, 76 and 79 MiB.

**Cost.** Each creation by such a token scans the catalog once more, and conflicts with the others of its delegation.

**Second fix.** A token without a prefix could still fill the catalog. With 80,000 tokens and 256 MiB, 8 concurrent listings took a node to 553 MiB.

- A node creates tokens only while the catalog, with the copies that a revocation of all would make, fits into half of its limit. A heap profile gave 320 bytes for each record besides its size. Old tombstones make room first, as before.
- Listings, revocations, reviews and large bodies wait for a budget of a quarter of the limit, which they hold until their response is sent.
- Those requests copy the tokens once, and encode their response into a buffer of its exact size.

Three nodes got as many tokens as they accepted, a listing, 8 concurrent listings, and a revocation of all:

| `memory_limit` | Tokens | Highest peak, MiB |
|---|---|---|
| 256 MiB | 93,000 | 247 |
| 256 MiB, five such rounds without the concurrent listings | 93,000, 68,000, 50,000, 37,000 and 51,000 | 247 |
| 128 MiB, without the concurrent listings | 46,000 | 121, 130 and 123 |

| Option | Result |
|---|---|
| Pages, and revocations in batches | Not built. Released clients expect one list, and a revocation is atomic. |
| Release the budget before the response is sent, and close the oldest large response beyond a second budget | 3 of 8 concurrent listings on loopback lost their connection. |
| Wait for a slow client | A stolen token could then delay its own revocation. So a request that keeps another waiting may transfer for only 3 s. |

**Cost.** A limit of 128 MiB holds about 40,000 tokens, and the full 41 MiB needs up to 1 GiB. The tombstones of one revocation are dropped together, so the fourth round above kept 211,000 of them, and fit under 40,000 tokens.
A listing or revocation decodes the catalog twice more. One that waits for 10 s gets 503.

**Regression.** That fix still kept the newest 150,000 tombstones, which weigh almost the whole catalog at 128 MiB. A token with a prefix could create and revoke tokens until no creation succeeded, for good, as the independent test `delegate_fills_small_catalog` showed.
The kept tombstones are now measured by their weight too, so they take a fifth of the catalog, and at most one revocation more. The figures above are from before. A small node thus drops tombstones sooner, but only where the creation would otherwise fail.

**Still open.** At 128 MiB, the revocation of a whole full catalog has no margin: one run of three exceeded the limit by 2 MiB, while Pebble held the entry and the catalog's records at once.
Four later runs gave 126 to 130 MiB, and an independent one 148 MiB with [an imported catalog](bug-full-catalog-stops-token-import.md), which may be an eighth larger. `TestRevocationOfAFullCatalogFitsInTheMemoryLimit` is the expected failure. A node with less memory than the creating one is not protected.

| Attempt | Result |
|---|---|
| A collection between the plan and the commit | 124 to 132 MiB in four runs, so the plan's garbage is not the cause. |
| 7/16 of the limit for the catalog, instead of half | 115 to 120 MiB in six runs. But 128 MiB then hold 36,000 ordinary tokens, and `TestMemoryLimitBoundsTheTokens` requires 40,000. A refusal of tokens seemed worse than an excess of 2% for seconds. |

**Tests.** `TestDescendantsOfATokenWithAPrefixShareOneQuota`, `TestListingOfOneTokenDoesNotCopyTheCatalog`, `TestListingOfAFullCatalogFitsASmallMemoryLimit`, `TestMemoryLimitBoundsTheTokens`, `TestRevokedTokensLeaveCapacityAtASmallMemoryLimit` and `TestLargeRequestWaitsForMemoryButNotForASlowClient`.
