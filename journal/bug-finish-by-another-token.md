# `import finish` checked no part with another token

An administrator with a prefix finished an import with a missing part, and a killed job with 15 of 40 keys, whose repetition then exited with 0. It was found by an independent test of jobs.

**Cause.** That token lists the run under an alias, and `CheckParts` took a run that it did not find for a lost one.

**Fix.** `CheckParts` also finds the alias. It refuses a run that the shards have and the token cannot list. A run has its token's prefixes from its start, and finished runs without a job are listed too.

**Cost.** A token that shares no prefix with the run cannot finish it. For a run that began before the finalization and has no part's record, only its own token or an administrator without a prefix can.

**Test.** `TestFinishWithAnotherTokenNoticesAMissingPart`, and "same file after a finish with a prefix" in `TestSecondCommandIsTheSameJobOrANewOneOrRefused`.

**Rejected by reasoning.** Listing the real IDs would let that token end runs outside its prefix.
