# A restore left no audit entry

**Found by** the independent test of the access tools (`access/restore_is_not_audited`). Keys were reverted and deleted without a record.

**Cause.** Its routes are on the public listener, which had no audit log.

**Fix.** Each step is recorded before it runs, at most once a minute, with the outcome `accepted`.

**Test.** `TestRestoreIsAudited`.
