# Open in part: a repeated write without an ID fails while its page is blocked

**Found by** an independent test of the core: `test2-core-identical-write-needs-blocked-page`. [The fix for resent writes](bug-write-without-id-resent.md) caused it.

**Symptom.** A plain `PUT` was flushed, the page's holders became unreachable, and the same `PUT` followed within 20 minutes. Every attempt got 504.

**Cause.** The request may be a proxy's copy, so it must not replace a later value, and only the page says whether there is one.

**Partial fix.** It now gets 428, which says to send an ID. With one, it succeeds. Accepting it could undo an acknowledged write. The shard could instead keep the last version of each such key outside its pages, which was not built.

**Test.** `TestIdenticalWriteSucceedsWhileItsPageIsBlocked` requires that refusal, and is expected to fail at the write's success.
