# Revoking a renamed token missed what it created before the upgrade

**Found by** the independent check of the revocation by ID (`check-tools-upgraded-descendants-survive --renamed`). `token revoke ID` exited with 0, and the child stayed valid.

**Cause.** Descent before format version 3 is inferred from names, which `--new-holder` changes.

**Fix.** The replacement stores the former names. A token that an earlier release renamed lacks them, and guessing could revoke every newsroom's token. If such a token may have children, the revocation is refused, and names the `--holder` that covers them.

**Cost.** That case takes a second command.

**Test.** `TestRevocationOfARenamedTokenReachesItsStoredDescendants`.
