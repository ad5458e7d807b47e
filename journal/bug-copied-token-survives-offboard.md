# A copy of a colleague's token survives `offboard` (open)

**Found by** a review of offboarding (KB29).

**Cause.** The cluster cannot see who has a copy of a secret.

**Fix.** None is possible short of revoking every token. `token revoke ID` now also revokes what that token created.

**Test.** Expected failure: `TestOffboardingEndsAccessThroughAColleaguesToken`.
