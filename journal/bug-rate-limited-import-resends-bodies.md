# A rate-limited import uploaded its file 150 times

Fixed. An independent test of the clients found it: `test3-clients-rate-limited-import-resends-bodies`.

**Symptom and cause.** With `--rate-limit 10`, a node took 10 entries of each body, or answered 429. The client sent the whole rest again, from 20 ms later on.

**Fix.** After a partial result, a body has at most twice the processed entries. After a 429, the delay starts at about `Retry-After`.

**Cost.** After a partial result, bodies take a few requests to double back to their full size.

**Test.** `TestRateLimitedImportSendsShortBodies`.
