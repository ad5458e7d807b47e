# A second token's killed attempt blocked a job for both

Two tokens were each killed before they had recorded the digest of one file. Each was then told that only the other could continue, also after `import abort`. It was found by an independent test of jobs.

**Cause.** Any run of another token with a possibly equal input caused a refusal, whatever its order.

**Fix.** A job belongs to the token that has recorded its digest, or else to the first that has started it. A start by the present process counts as the last.

**Cost.** The order of two killed commands is that of their machines' clocks. If those reverse it, the second continues from its own start, and overwrites the writes between the two starts.

**Test.** "same file after a killed attempt of another token" in `TestSecondCommandIsTheSameJobOrANewOneOrRefused`. Its case "same file after the abort of an empty run" has one token.

**Rejected by reasoning.** Ignoring only aborted runs would need the second token to clean up.
