# `offboard` skipped its last step while a node was down

**Found by** the independent test of the access tools (`access/offboard_skips_last_step`). The data stayed where it was placed under the old keys.

**Cause.** `notMetError` had no `Unwrap`, so the check for `errOldKeys` was never true.

**Fix.** It has one.

**Test.** `TestOffboardingSurvivesAnInterruptionAtEveryStep`.
