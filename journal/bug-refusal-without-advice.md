# Two permanent refusals did not say how to continue

**Found by** a review of the fixes for [repeated revocations](bug-revocation-retry-refused.md) and [revoked tokens](bug-token-tombstones.md).

**Symptom.** An `offboard --holder` that began under format 2 is refused after the upgrade, as that release refused it too. A `token create --file` whose checkpoint precedes dropped revocations is refused, and said to repeat the command.

**Cause.** Both refusals are right. Format 2 recorded no revoked holder, so the name cannot be told from a misspelled one, with which `offboard` must not succeed. An old checkpoint could create a revoked token again.

**Fix.** The first names `--no-tokens`. The second names the file with the secrets of the tokens that exist.

**Tests.** `TestRefusedOffboardingSaysHowToContinue`, `TestRefusedResumptionNamesTheSecretsAndNoRepetition`.
