# A node that is down keeps its old key (open)

**Found by** a review of offboarding (KB43).

**Cause.** Only the node can generate its key, and it has no secret that the insider lacks.

**Fix.** None. Refusing the old key would lock out every blocked node. It is accepted only from who receives at the roster address, `offboard` exits with 2, and the node replaces it when it returns.

**Test.** Expected failure: `TestKeyOfAStoppedNodeIsReplaced`.
