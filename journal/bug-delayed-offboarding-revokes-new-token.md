# A delayed offboarding revoked a later token

**Found by** an independent test of imported tokens.

**Symptom.** A copy of an offboarding's request, sent again within 30 s, revoked a token that was created after the first.

**Cause.** An offboarding was exempt from the check of its ticket, so that a thief could not outdate it.

**Fix.** It commits a subject of the calling token, and only that subject outdates it. It is part of [one rule](token-lineage-rule.md).

**Cost.** Each token that offboards leaves one subject. An offboarding by another token does not outdate the copy.

**Tests.** `TestOffboardingIsOutdatedOnlyByAnotherOfItsToken`.
