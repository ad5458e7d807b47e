# Revoking one's own stolen ID spared what the thief had created

Fixed. Found by an independent test of access (`revoked_id_spares_descendants_after_replacement.py`): after a replacement, `token revoke STOLEN_ID` revoked nothing and exited with 0. `offboard` did not list the thief's `write` tokens either.

**Cause.** Both commands trusted the caller's whole lineage, although a replacement is the usual answer to a theft.

**Fix.** If a request names an earlier ID of the caller, only what the present ID created is exempt. The review of `offboard` has lost its exception for `write` tokens.
Exempting only the present ID in every revocation was rejected: after a routine replacement, revoking the ID of one's own creator would have revoked every newsroom's token.

**Cost.** After replacing their token, an administrator passes one `--keep-token` to each `offboard`. `TestNoSecretWorksAfterOffboarding` does so now.

**Test.** `TestRevocationOfAnOwnEarlierIDReachesWhatItCreated`.
