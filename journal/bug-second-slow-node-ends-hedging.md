# A read failed if its hedge reached a second slow node

Fixed. An independent test of the clients found it.

**Symptom.** With 2 of 20 endpoints at 64 kbit/s, 14 of 2,000 reads of 100,000 bytes timed out after 2 attempts.

**Cause.** From a call's second download on, every packet postponed hedges, whatever a probe had shown.

**Fix.** A duplicate that has raised the client's total rate causes another probe, and a prompt answer allows the next hedge. On a full link the total rate stays the same, also with fair queuing. The slowest of 2,000 reads takes 1.9 s.

**Cost.** A download beyond 32 KiB can cause probes, within the client's average of one a second.

**Limits.** The rates cannot be compared, and hedges stay postponed, if the duplicate stops within 300 ms and 32 KiB, or if it starts within 300 ms of a download that passes 32 KiB before a probe.

**Tests.** `TestReadHedgesAroundSeveralSlowDownloads`, `TestFairQueuingCausesFewDuplicates`, and `sdk/js/test/shared-link.test.ts`.
