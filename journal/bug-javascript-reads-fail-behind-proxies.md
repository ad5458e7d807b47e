# JavaScript reads failed behind Varnish and Apache

**Found by** an independent test of proxies: `javascript_reads_fail_behind_proxies`.

**Cause.** Varnish turns a 304 into a 503 if the request had no `If-None-Match`, and `getIfChanged` sent the parameter `known_version`. Apache appends `-gzip` to the `ETag`.

**Fix.** In a browser, `getIfChanged` sends a `HEAD`, and a `GET` if the version differs, within one timeout. Elsewhere no preflight applies, so it sends `If-None-Match`. Both also work with older nodes. An `ETag` may end with a coding.

**Failed first fix.** A batch of one key made binary values and JSON text about a third larger. An independent test, `get_if_changed_times_out_on_slow_link`, showed that 978 KB then always timed out at 2.1 Mbit/s.
A fallback after the proxy's 503 was not built: that 503 looks like an outage, and each poll behind Varnish would count as a node's failure.

**Failed second fix.** It sent the `HEAD` in Node.js too, whose `fetch` closes the connection after each one. In an independent test, `get_if_changed_reconnects_for_each_poll`, 300 polls opened 303 connections. They now open 9.
An explicit `head` still costs a connection there.

**Cost.** In a browser, a changed value takes two requests, and one more round trip. The refresh of an unchanged endpoint list still uses `known_version`, but a list names nodes, not proxies.

**Tests.** "getIfChanged needs no 304", "both requests of getIfChanged share timeoutMs", `conditional-read.test.ts`, and the tags in `binding.test.ts`.
