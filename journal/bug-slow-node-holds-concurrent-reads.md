# A slow node held concurrent reads for 4 s

Fixed. An independent test of the clients found it.

**Symptom.** `GetMany` for 128 keys of 1,000 bytes took 4.2 s in 15 of 160 new clients, when 1 of 10 nodes sent 64 kbit/s on each connection.

**Cause.** A client sends [one probe a second](bug-slow-node-holds-medium-read.md), and only the call that had sent it used the result.

**Fix.** Once that call's duplicate has answered, the client's other downloads hedge if they have under a quarter of its rate. The slowest of 160 calls takes 1.4 s.
The probe's own result is not shared: with fair queuing, it passes a full link, and every call would hedge.

**Cost.** On a slow link of the client with a FIFO queue (64 to 1,000 kbit/s, 1 to 20 reads), no difference exceeded the variation between runs.

**Tests.** `TestConcurrentReadsHedgeAroundSlowDownloads`, `TestFairQueuingCausesFewDuplicates`, and `sdk/js/test/shared-link.test.ts`.
