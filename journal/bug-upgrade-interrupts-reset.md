# An upgrade kept a reset group from installing its source

Fixed before any release had it. Found by a review of format 4.

**Symptom.** If the nodes were upgraded between a reset and the transfer of its source, the group stayed without a state until the reset was repeated.

**Cause.** A digest includes its format version, and the stored one was compared for equality.

**Fix.** Across formats, only the group and the position are compared.

**Test.** `TestResetInstallsASourceWithTheDigestOfAnEarlierFormat`.
