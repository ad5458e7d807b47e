# `--keep-created` excluded created tokens

**Found by** an independent test of imported tokens.

**Symptom.** `token import --revoked CREATOR,CHILD --keep-created` omitted the creator's other tokens if an earlier import had stored the child.

**Cause.** Every tombstone excluded descendants.

**Fix.** A marker records whether its revocation selects descendants. It is part of [one rule](token-lineage-rule.md).

**Cost.** A revocation of an `admin` token by ID in a successor takes two commits and one more tombstone.

**Tests.** `TestSuccessorHasExactlyTheExpectedTokens`.
