# Open: on a slow uplink, a large write fails because of its own hedges

**Found by** the second independent test of the clients: `clients-upload-hedges-starve-write`.

**Symptom.** A write of 1 MiB at 1 to 2 Mbit/s starts up to 7 uploads, and times out. Its outcome is true. A plain PUT takes 9 s at 1 Mbit/s.

**Cause.** The hedge delay assumes 16 Mbit/s, and `fetch` reports no progress of an upload.

**Fix.** None yet. Postponing hedges while the node answers probes was considered, and not built: a flooded node could then hold a write until its timeout.

**Cost.** None.

**Tests.** `TestLargeWriteIsSavedOverASlowLink` is expected to fail.
