# `node replace` removed the old node although the new one never ran

**Found by** the independent test of the operator's tools: `tools-replace-removes-without-successor`.

**Symptom.** The operator removed the new node, which had not started. The waiting `node replace` reported a join, and removed the old node too.

**Cause.** The command took the end of the join step for a join, but a drain also clears that step.

**Fix.** The wait fails if one of its nodes is draining and not joining. It has no cost.

**Test.** `TestReplacementFailsIfItsNewNodeIsRemoved` in `cmd/shiftkv`.
