# On a slow uplink, concurrent writes failed because of their own hedges

Fixed. An independent test of the clients found it: `test3-clients-medium-upload-hedges-starve-writes`.

**Symptom.** 12 writes of 60,000 bytes need 6 s at 1 Mbit/s. They made up to 100 attempts, and up to half failed.

**Cause.** Uploads were reviewed only from 64 KiB on, and each by itself. An abort of `fetch` also does not recall a body that is in the socket's buffer.

**Fix.** In both clients, a pending duplicate postpones those of other writes, and the review starts at 16 KiB. The writes make about 20 attempts.
At first, 4 times the last upload's duration bounded that delay. One early answer could then release all hedges, and 1 of 36 writes failed. The bound now grows with the duplicates.

**Cost.** If a hedge is lost too, its write and other unanswered ones can wait 2 s longer for their next attempt. Hedged writes from 16 KiB on send probes.

**Through a load balancer,** 1 in 3 JavaScript writes of 60,000 bytes still failed at 128 kbit/s, until [repeated uploads waited longer](client-transfers.md).

**Tests.** `TestConcurrentMediumWritesAreSavedOverASlowLink`, `TestConcurrentMediumWritesHedgeOnAFastLink`, and `sdk/js/test/shared-link.test.ts`.
