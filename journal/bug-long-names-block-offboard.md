# Long Unicode names made `offboard` time out

**Found by** a test of the [fix for holder tombstones](bug-holder-tombstones-fill-catalog.md) on a real node. A token with a prefix filled the catalog with tokens whose 30 issuers each had 65 times U+FDFA. No revocation by holder ended afterwards.

**Cause.** The selection normalized every name of every token, at 235 µs each. That outlasted the 20 s of an action.

**Fix.** Names of very different decomposed lengths differ without a normalization, and each distinct name is normalized once. About 100,000 distinct long holders under a long issuer could still outlast the review of another person's offboarding, by estimate. Revoke their creator first.

**Failed attempt.** `norm.Iter` stops at the first difference, but took 4 µs even for short ASCII names.

**Tests.** `TestHolderMatcherNormalizesNoLongOrRepeatedName`, `TestReviewNormalizesARepeatedIssuerOnce`, `TestEveryFormOfACharacterIsTheSamePerson`.
