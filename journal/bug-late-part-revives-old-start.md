# A late duplicate of a part left its start for the next import

Fixed. An independent test of the clients found it: `test3-clients-late-part-revives-old-start`.

**Symptom.** A stalled part was repeated elsewhere, and continued after its import was complete. The next import of that file skipped earlier keys with one part, and overwrote later writes with the other.

**Cause.** Closing the duplicate stored a new shared record, with the old start and one complete part.

**Fix.** A run that outlives its import keeps that import's start, and records nothing. So does one that was still reading, once it reports that input. That costs two fields in each run.

**Tests.** `TestPartThatResumesAfterItsImportSharesNoStartWithTheNext` and `TestPartThatReadsUntilAfterItsImportSharesNoStartWithTheNext`.
