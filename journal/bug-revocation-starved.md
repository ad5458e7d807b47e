# A token could delay its own revocation

**Found by** the independent test of the access tools (`access/token_creation_starves_revocation`). With 40,000 tokens and one job that created more, the revocation took 41 s or failed.

**Cause.** Its commit was conditional on the version of the whole catalog, which even an audit entry changes.

**Fix.** A revocation is conditional only on the existence of the caller's token and of the last administrator. The state machine also deletes the descendants that were stored since the plan. A second round in the coordinator would have been a race that the token can keep winning. It costs one pass over the token records on each member.

**Test.** `TestRevocationCommitsDespiteConcurrentCreationsAndCoversThem`.
