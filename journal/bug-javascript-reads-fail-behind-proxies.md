# JavaScript reads failed behind Varnish and Apache

**Found by** an independent test of proxies: `javascript_reads_fail_behind_proxies`.

**Cause.** Varnish turns a 304 into a 503 if the request had no `If-None-Match`, and `getIfChanged` sent the parameter `known_version`. Apache appends `-gzip` to the `ETag`.

**Fix.** `getIfChanged` is a batch of one key, which also works with older nodes. An `ETag` may end with a coding.

**Cost.** A changed binary value is a third larger, as base64. The refresh of an unchanged endpoint list still uses `known_version`, but a list names nodes, not proxies.

**Tests.** "getIfChanged needs no 304", and the tags in `binding.test.ts`.
