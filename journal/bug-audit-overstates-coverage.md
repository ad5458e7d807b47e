# `audit --since` could exit with 0 although entries of that period were evicted

**Found by** a review of the access tools, and shown by a unit test.

**Cause.** The coverage started at the time of the oldest remaining entry. An outcome has the time of its action's start, so that of a slow action preceded evicted entries.

**Fix.** The coverage starts at the newest time up to the first remaining start entry. It can still be early by the delay of that one entry's commit.

**Test.** `TestAuditCoverageDoesNotStartWithTheOutcomeOfASlowAction`.
