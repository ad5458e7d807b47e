# On a slow uplink, a large write failed because of its own hedges

Fixed. Found by the second independent test of the clients: `clients-upload-hedges-starve-write`.

**Symptom.** A write of 1 MiB at 1 to 2 Mbit/s started up to 7 uploads, and timed out. A plain PUT takes 9 s at 1 Mbit/s.

**Cause.** The hedge delay assumes 16 Mbit/s, and `fetch` reports no progress of an upload.

**Fix.** The first hedge starts as before, and the client then probes both nodes. If neither upload is answered within 2 s, but a probe is, the link is the likely cause.
The client keeps the oldest such upload, and starts no other while its node answers. Postponing the first hedge too was rejected, because one flooded node could then hold a write until its timeout.

**Cost.** One probe a second for each pending upload of a hedged write of 64 KiB or more. If the kept node is cut off from its peers, the write waits for that node's timeout of 4 s.

**Tests.** `TestLargeWriteIsSavedOverASlowLink`, whose link now stops carrying an aborted upload, `TestExclusiveUploadEndsWhenItsNodeStopsAnswering`, and `sdk/js/test/slow-network.test.ts`.
