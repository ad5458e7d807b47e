# JavaScript reads failed behind Varnish and Apache

**Found by** an independent test of proxies: `javascript_reads_fail_behind_proxies`.

**Cause.** Varnish turns a 304 into a 503 if the request had no `If-None-Match`, and `getIfChanged` sent the parameter `known_version`. Apache appends `-gzip` to the `ETag`.

**Fix.** `getIfChanged` sends a `HEAD`, and a `GET` if the version differs, within one timeout. That also works with older nodes. An `ETag` may end with a coding.

**Failed first fix.** A batch of one key made binary values and JSON text about a third larger. An independent test, `get_if_changed_times_out_on_slow_link`, showed that 978 KB then always timed out at 2.1 Mbit/s.
A fallback after the proxy's 503 was not built: that 503 looks like an outage, and each poll behind Varnish would count as a node's failure.

**Cost.** A changed value takes two requests, and one more round trip. The refresh of an unchanged endpoint list still uses `known_version`, but a list names nodes, not proxies.

**Tests.** "getIfChanged needs no 304", "both requests of getIfChanged share timeoutMs", and the tags in `binding.test.ts`.
