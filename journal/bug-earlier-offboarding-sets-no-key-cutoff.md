# After the previous command line's offboarding, `node add` accepted an old key

Fixed. It was found by an independent test of the upgrade: `previous_offboard_accepts_old_key`.

**Cause.** That program marks no revocation as an offboarding. Its review recorded one instead, but only in a successor, and only the first.

**Fix.** Every review that is no dry run records an offboarding. That deletes the condition.

**Cost.** An offboarding has one more commit.

**Test.** `TestEveryReviewRecordsAnOffboarding`.
