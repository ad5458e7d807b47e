# A copy of a colleague's token survives `offboard` (open)

**Found by** a review of offboarding (KB29).

**Cause.** The cluster cannot see who has a copy of a secret.

**Fix.** None is possible short of revoking every token. Copying sends no request, so the cluster's state is the same with and without the copy, and any token may be the copied one. Listing all tokens as decisions would only pass the same question to the operator. The same holds for access to a machine.
`offboard --holder cluster-init` with a new token revokes them all, and `token revoke ID` revokes one with what it created.

**Test.** Expected failure: `TestOffboardingEndsAccessThroughAColleaguesToken`.
