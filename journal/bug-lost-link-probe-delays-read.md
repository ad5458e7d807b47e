# A lost probe delays the hedge of a slow download

Fixed: downloads [need no probe](client-transfers.md) any more. An independent test of the clients found it, in the control run for [two slow nodes](bug-second-slow-node-ends-hedging.md).

**Symptom.** With one slow and one blocked endpoint of 20, 4 of 2,000 reads took 2.05 to 3.7 s.

**Cause.** [The probe](bug-slow-node-holds-medium-read.md) went to the blocked node, and the next one follows after 1 s.

**Failed attempt.** Repeating an unanswered probe after 400 ms kept the read within 2 s. But a probe that waits on the client's own full link looks the same. At 64 kbit/s, 9 of 40 Go reads of 28,000 bytes then failed, against 1 of 40. Such runs vary widely, so that is a risk and no proof.

**Tests.** `TestReadWithTheDefaultTimeoutHedgesAroundASlowDownloadWithinTwoSeconds`, and a case in `sdk/js/test/shared-link.test.ts`.
