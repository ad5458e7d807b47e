# `status` named no cause for a shard without a lease

Fixed. **Found by** seed 2000000001692 at 5a7280e, which is past the bound on old disks.

**Symptom.** A data shard was unavailable, although its members had the state and awaited no node. Both nodes had lost the system shard's state, so neither had a lease. No answer was wrong.

**Fix.** A diagnosis reports whether a member has a lease, and `status` says so if none has. The check starts no renewal, because scrapes would otherwise keep a minority's renewals urgent.
With the fix applied to 5a7280e, the seed passes. Its schedule has changed since, so the tests script the missing lease instead.

**Tests.** `TestDiagnosisReportsThatNoMemberHasALease` and `TestStatusReportsThatNoMemberHasALease`.
