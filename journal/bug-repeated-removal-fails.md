# A repeated `node remove` failed after the removal

Fixed. Found by a review against docs/nodes.md, which says that the command is safe to repeat.

**Symptom.** If a run timed out after its commit, each repetition exited with 1: "the roster has no node".

**Cause.** The command could not tell a removed ID from one that never existed.

**Fix.** The roster has `next_node_id`. A lower ID that it lacks is reported as already removed.

**Test.** `TestRemovalRefusesAPartitionedNodeAndCanBeRepeated` in `cmd/shiftkv`.

A repeated `node replace` had the same error (`completed-removal-exits-with-1 --replace`, from an independent test of the tools). It now skips removed nodes too: `TestCompletedReplacementCanBeRepeated`.
