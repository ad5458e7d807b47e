# Hedges delayed small reads on a slow link

**Found by** the second independent test of the clients: `clients-download-hedges-starve-read`.

**Symptom.** At 64 kbit/s, 7 of 8 reads of 7 KB missed 2 s, with 10 to 12 attempts each.

**Cause.** Progress postponed hedges only from 8 KiB on.

**Fix.** It counts from the first full packet. A link that loses packets still causes hedges, because it looks like a stalled node.

**Cost.** A node that stalls within a small response delays the hedge a little longer.

**Tests.** `TestSmallValueIsDownloadedOnceOverASlowLink`.
