# Node.js kept downloading after an abort

Fixed. An independent check of the clients found it.

**Symptom.** In Node.js 20.20.2, a download continued after a timeout, an abort or `close()`. Programs exited up to 39 s late, and aborted duplicates filled a slow link.

**Cause.** The client relied on the `signal` of `fetch` alone. With `redirect: "error"`, Node.js drops its last strong reference to the request once the response's headers have arrived. After a garbage collection, the abort no longer reached the body. The response to a write was affected too, but no request that still awaited its headers.

**Fix.** An abort also cancels the body's reader. The attempt then fails, because a canceled body ends like a complete one.

**Cost.** None.

**Test.** `sdk/js/test/abort.test.ts` forces a collection during a read and a write, before and after the headers.
