# The tokens that a revoked token created stayed valid and unlisted

**Found by** the independent test of the access tools (`access/first_token_children_survive_offboard`, `access/keep_token_misses_children`; KB30, KB45). `offboard` exited with 0 while a child of the revoked first token read the layout. After two replacements, `--keep-token` covered nothing.

**Cause.** A token stored only the names of its issuers, and at most one ID, which a replacement did not renew.

**Fix.** A token stores the IDs of its ancestors and of the tokens that it replaced. Revoking an ID covers its replacements and descendants, except through the caller's token. For stored tokens, descent is inferred from names and rights, which can select the children of the same holder's other token.
The first token is the exception: every token descends from it, so retiring it would stop all newsrooms. `offboard` lists every token whose creator is revoked or replaced, except the write tokens from the caller's own. It costs 34 bytes for each ancestor of a token.

**Test.** `TestRevocationByIDReachesReplacementsAndDescendants`, `TestChildrenOfTheRevokedFirstTokenNeedADecision`, `TestChildrenOfATwiceReplacedTokenNeedNoDecision`.

An independent check of the fix found that `--keep-created` revoked concurrent creations, that a concurrent replacement of the first token survived, and that indirect descendants of format version 2 were missed (`TestKeepCreatedSparesConcurrentCreations`, `TestIndirectDescendantsOfFormat2AreListedAndRevoked`).
