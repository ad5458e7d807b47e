# A lost 412 was not reported as a conflict

**Found by** an independent test of the write fixes, as a lead.

**Symptom.** A conditional write whose 412 was lost ended as `failed` with a timeout or `ErrUnavailable`, without `ErrConflict` or exit code 4.

**Cause.** `POST /v1/resolve` gave no reason for `failed`.

**Fix.** Its response has `is_conflict`, which both clients report as the write's error. It has no cost.

**Tests.** `TestLostConflictIsReportedAfterItsResolution`, and "resolving finds a false precondition" in `write.test.ts`.
