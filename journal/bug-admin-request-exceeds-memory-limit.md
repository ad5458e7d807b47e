# One administrative request exceeds `memory_limit`

**Open. Found by** an independent test of crashes and memory.

**Symptom.** An `admin` token with a prefix sent `POST /v1/tokens/import` with 8.4 MB of empty objects. The node peaked at 821 to 1,252 MiB with a limit of 256 MiB, and then answered 403.
`/v1/nodes/add` gave 865 MiB, and 40 concurrent valid bodies of 8 MB gave 572 MiB.

**Cause.** `newActionRoute` reads up to 8 MiB outside any budget. It decodes and formats the whole list before the action checks its length or the token's scope.

**Suggested fix, untested.** Check the scope first, limit the elements of each array while decoding, and admit bodies through a byte limiter.

**Test.** `TestRefusedImportAllocatesInProportionToItsBody` is an expected failure. It counts the bytes that one body of 1 MiB allocates, and does not cover concurrent bodies.
