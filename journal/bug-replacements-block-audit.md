# Token replacements could block every action

**Found by** a review of the [fix for tombstones](bug-token-tombstones.md), and shown only in the simulator. An administrator token, also one with a prefix, could fill the catalog and then use its reserve by replacing tokens. No audit entry fitted any more, so every action was refused, revocations too.

**Cause.** A replacement was exempt from the limit on tokens, although each one grows the catalog.

**Fix.** Replacements may use only 256 KiB of the reserve. A revocation that frees space may always replace the caller's token.

**Test.** `TestTokenReplacementsLeaveCapacityForTheAuditLog`.
