# A slow node held a read of up to 32 KiB

Fixed. An independent test of the clients found it: `test3-clients-slow-node-holds-medium-read`.

**Symptom and cause.** A new client read 30,000 bytes in 3.5 s from a node that sent at 64 kbit/s. Below 32 KiB, any progress postponed hedges.

**Failed attempt.** One hedge after 300 ms, whatever the size. If the client's own link was the slow one, the duplicate caused losses and further hedges: 6 of 8 reads of 14,000 bytes timed out, instead of taking 1.4 s.

**Fix.** After 600 ms of a download, both clients probe another node. On a full link, its response waits behind the download's packets. If it does not, the read hedges. The slowest read takes about 1.1 s.

**Cost.** At most one probe a second for each client. With fair queuing, a probe can pass the packets on a slow link, and cause a duplicate.

**Tests.** `TestReadHedgesAroundASlowMediumDownload`, `TestMediumValueIsDownloadedOnceOverASlowLink`, and `sdk/js/test/shared-link.test.ts`.
