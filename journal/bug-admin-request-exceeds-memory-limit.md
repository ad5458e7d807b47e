# One administrative request exceeded `memory_limit`

**Found by** an independent test of crashes and memory.

**Symptom.** An `admin` token with a prefix sent `POST /v1/tokens/import` with 8.4 MB of empty objects. The node peaked at 821 to 1,252 MiB with a limit of 256 MiB, and then answered 403.
`/v1/nodes/add` gave 865 MiB, and 40 concurrent valid bodies of 8 MB gave 572 MiB.

**Cause.** `newActionRoute` read up to 8 MiB outside any budget. It decoded and formatted the whole list before the action checked its length or the token's scope.

**Fix.** The scope is checked before the body is read. The values of a body are counted before any is allocated, and a [delegation](delegation-limits.md) has one request in progress on a node.
The same request now gets 403 with an unchanged peak of 33 MiB.

**Cost.** A token with a prefix sends at most 1,000 IDs or holders at once. Concurrent requests of tokens without a prefix share [a budget](bug-token-catalog-exceeds-memory-limit.md).

**Tests.** `TestRefusedImportAllocatesInProportionToItsBody`, `TestBodyWithTooManyValuesIsRefusedBeforeItIsDecoded`, `TestDelegationHasOneRequestInProgressAndDropsAnAbandonedOne`.
