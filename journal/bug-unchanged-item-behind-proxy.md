# `getIfChanged` returned an unchanged item behind a proxy

An independent test of f9b6cd42 showed that, in Node.js, it returned the item instead of `"not-modified"` if a proxy removed `If-None-Match`. The value was right. No release had this bug.

**Cause.** Only a 304 counted as unchanged.

**Fix.** A 200 with the known version counts too. The second test of `conditional-read.test.ts` shows it.

A later review found the same in Go's `GetIfChanged`, which has the same fix. Test: `TestKnownVersionIsUnchangedIfAProxyRemovesTheCondition`.
