# The scrubber omits IDENTITY, SYNCED and DOUBLEWRITE

**Open. Found by** an independent test of [the scrubber](bug-approval-counts-damaged-copies.md).

**Symptom.** Four bytes of one of these files changed on two of three nodes, without a new modification time. `status --check` and `ok-to-stop` exited with 0. After a kill, both nodes exited with 78.
The same damage to the log or the manifest is detected.

**Cause.** `scrubAppendedFiles` covers only the files of the inventory. `linkedFile.checkContent` reads the other four only after a change of their modification time.

**Suggested fix, untested.** Call `isIntact` on them in each pass too.

**Test.** `TestScrubFindsADamagedIdentity` is an expected failure. It covers only IDENTITY.
