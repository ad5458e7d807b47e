# A read fails if its hedge reaches a second slow node

Fixed by [projecting the end of each download](client-transfers.md). An independent test of the clients found it.

**Symptom.** With 2 of 20 endpoints at 64 kbit/s, 14 of 2,000 reads of 100,000 bytes timed out after 2 attempts.

**Cause.** From a call's second download on, every packet postpones hedges, whatever a probe has shown.

**Failed attempts.** To one call, two slow nodes look the same as a cluster whose nodes are all saturated.

- A duplicate that had raised the client's total rate caused another probe, and a prompt answer allowed the next hedge. The slowest of 2,000 reads took 1.9 s. But [saturated nodes got up to 2.4 times the attempts, and more reads failed](bug-saturated-nodes-get-more-hedges.md). An attack saturates nodes, so that was worse than this bug, and it was undone in both clients.
- With at most one such hedge, saturated nodes still failed 25 of 412 Go reads, against 3 of 360 with none.

**Tests.** `TestReadHedgesAroundSeveralSlowDownloads` and four cases in `sdk/js/test/shared-link.test.ts`.
