# A secret that was passed as a holder was logged

**Found by** the independent test of the access tools, which found it in the audit log.

**Cause.** Only IDs were left out of the entries.

**Fix.** Whatever looks like a secret is replaced in every entry, and is refused as the holder of a new token.

**Test.** `TestRevocationSurvivesALostResponse`.
