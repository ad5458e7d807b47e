# A repeated write without an ID failed while its page was blocked

Fixed. **Found by** an independent test of the core: `test2-core-identical-write-needs-blocked-page`. [The fix for resent writes](bug-write-without-id-resent.md) caused it.

**Symptom.** A plain `PUT` was flushed, the page's holders became unreachable, and the same `PUT` followed within 20 minutes. Every attempt got 504.

**Cause.** The request may be a proxy's copy, so it must not replace a later value, and only the page said whether there was one.

**First attempt.** It got 428, which says to send an ID.

**Fix.** Such a write also records a marker with its version, which any later write, import or restore of the key ends. While the marker exists, an identical request needs no page.

**Cost.** One more result for each such key, and up to 7 lookups in memory for each write and imported key of a shard that has markers.
A shard above 1/8 of its result limit records none, and neither did format 3. The request then still gets 428.

**Tests.** `TestIdenticalWriteSucceedsWhileItsPageIsBlocked` and `TestIdenticalWriteNeedsItsPageOnlyAfterAChangeOfItsKey`.
