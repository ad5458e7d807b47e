# The retry of a revocation was refused

**Found by** the independent test of the access tools (`access/revocation_retry_is_refused`). After a lost response, `offboard` exited with 1, moved nothing, and no record named the tokens.

**Cause.** A holder or an ID without a live token looked misspelled.

**Fix.** An ID with a tombstone, or a holder that an earlier revocation named, is no error. The command's dry run and the audit entry name the tokens.

**Test.** `TestRevocationSurvivesALostResponse`.
