# A copy of a colleague's token survived `offboard`

**Found by** a review of offboarding (KB29).

**Symptom.** `offboard --holder contractor` exited with 0, and a colleague's token still read the layout. The threat model says that the person copied every token.

**Cause.** Copying sends no request, so the cluster cannot tell which secrets the person has. The review trusted the caller's token without a decision, and through it all that it had created.

**Fix.** The caller's token needs a decision too. Replacing it lists all that it created, and every other token descends from a listed one. So the exit code 0 means that each
token from before is revoked, or that the operator has kept it with a flag. `--revoke-listed ROLES` revokes the listed ones by role: first those that see the layout, and the
publishers' once they have new secrets. That second run keeps the cutoff, so the data moves once. The list now includes what an undecided first token created, or the dry run would omit tokens that the flag revokes.

| Option | Verdict |
|---|---|
| Revoke every token at once | It stops 40,000 publishers. It remains as `--holder cluster-init`. |
| Let all earlier tokens expire after a grace period | The command would succeed while the copies work, and a late delivery would stop the publishers by itself. Every token would also need the cluster time. |
| Each publisher exchanges its old secret for a new one | The person has the same secret, so they could take over all 40,000 tokens first. |
| Limit tokens to source addresses | It changes the format, and publishers have no fixed addresses. |
| **A decision, and a revocation by role** | Chosen, and the only one built. It needs no state, no clock and no new format. |

**Cost.** A script that runs `offboard` needs `--new-token-file` or `--keep-own-token`. The person can write until the second run, which `backup undo` repairs.
With 38,000 publishers on three local nodes, the first run took 11 s, their new tokens 8 s and the second run 65 s, in one run on a busy machine.
Until the first run has committed, a copied `admin` token can also revoke the operator's, as any administrator can.

**Tests.** `TestOffboardingEndsAccessThroughAColleaguesToken`, `TestDryRunListsWhatAnUndecidedFirstTokenCreated`.
The first fails when the check of the own token is disabled. The second was not run without its fix.
